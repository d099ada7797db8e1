# What the cures since 0.2.0 still owe

[The known issues](../README.md#known-issues) have the open bugs. These are the checks that have not been made. Nine model testers made about 70 finds, most of them in fresh cures, so assume that an untested cure has some too.

**No independent tester has tried:**

- the mends that followed each cure's tester: fences and `force --all`, the census of groups, removed groups, backups and `reload` beside 0.2.0, and a second SIGTERM;
- the last mends of lone clocks, subscribers' turns, an owner's slow disk, and the members of Python's sets.

**Tests that are weaker than they should be.** [The review](2027-01-09-review-of-changed-tests.md) lists them. Its items on the simulator were mended afterwards, with no second review, except that the seeds leave out the two faults behind W19's remainders, and a founder's own status sets off the healing of outsiders. These stand too:

- `tests/bugs/run` passes a script that cannot be played in four folders, whatever the reason. `known-a11-a-displaced-record-applies-a-command-twice` could not be played on a crowded machine.
- Nobody has checked the new form of H45's script, or of `a_large_reply_is_written_over_many_turns`.
- Several Rust tests were not run without their fix. For most, the bug's script was. Each bug's file has the details.

**Runs.**

- [The promise check](2027-01-09-promise-check.md) ran before most cures, covers 114 promises, and cannot judge durable groups yet.
- Some thousands of fresh seeds ran, and not hundreds of thousands. The full models and the full outside check did not.
- [Planted mistake 50 is missed](2027-01-09-costs-and-planted-mistakes.md), and the slower restart of 600 servers is not traced.
- Nothing ran on two cores.
- `tests/upgrade/samples` has no sample of format 7. Make it when the format is final.
- The open ends in the entries of 2027-01-08 have no rows among the known issues.

**Leads.** At `"stable"` with syncs of 250 ms, requests stalled for up to 3 s, perhaps for the end mark. A sidecar's check for room asks for only 4 MiB. `auto_init` seems to ignore fences. Old and new servers may each defer to the other as founder. Release 0.2.0 takes no lock, so an upgrade that overlaps it is unguarded.
