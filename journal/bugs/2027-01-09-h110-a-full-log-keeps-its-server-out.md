# H110: a server whose own log has filled its disk stays out

**Found by** a model tester, by reading.

**How it shows.** A state outgrows one disk of 30 MiB, and that server leaves. After every key has been deleted, it still does not return.

**Cause.** The room that it waits for goes by its own outdated log. Only a member or a learner writes a checkpoint, and a server with no room may not learn.

**Fix.** Every two seconds it asks a member how large the state is. It may learn if twice that, and 4 MiB, fits the room for its next checkpoint and is less than its own log. The checkpoint then frees the old log, so the disk is never empty.
Deleting the log was rejected on paper, since a group tolerates only one empty disk. So was trying blindly, since each attempt uses up some of that room.

**What is left.** Members that run 0.2.0 do not answer. An application that gives no size is judged by the members' logs.

**Test.** `tests/bugs/disks/a-server-whose-own-log-filled-its-disk-stays-out`. It showed the bug in three runs of five before, and in none of ten after.

**Left open.** A model tester showed that it remains beside peers of 0.2.0, or if another program takes the freed room: `recovery/a-full-server-stays-out-beside-0.2.0`.
