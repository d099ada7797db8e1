# A mark from another server in the same process acknowledged events

**How it showed.** An independent tester of the clients saw it by reading, and a test confirmed it. `Group::acknowledge` says that it ignores a mark from other `Events`. Given one from another `Server`, it had a send reported stable that its application had not finished with.

**Cause.** A mark named its group by a number that each server counts from the start.

**Fix.** It names the join by a number that the whole process counts.

**Test.** `a_mark_from_another_server_in_the_same_process_acknowledges_nothing` fails without the fix.

**Cost.** None.
