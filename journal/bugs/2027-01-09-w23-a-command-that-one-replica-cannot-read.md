# One replica skipped a command that another applied

**How it showed.** A model tester found it. Go sent an unset slice, Python skipped the command, and a seat was sold twice.

**Cause.** A failure to decode was taken for a rejection at every member.

**Fix.** Python reads `null` as an empty collection, and refuses to round a time. A sender marks a command that it could read. A replica that cannot read it stops answering and giving snapshots, and says why.

**Test.** `test_what_go_left_unset_is_empty` and `test_members_that_cannot_read_a_command_stop_answering_and_say_why` failed with the old client. `tests/clients/values.py` tries generated types in a mixed group.

**Cost.** An integer beyond 64 bits, or a time with no zone, stops Go replicas. Nanoseconds stop Python ones.
