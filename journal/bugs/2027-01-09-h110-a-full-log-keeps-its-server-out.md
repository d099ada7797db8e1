# H110: a server whose own log has filled its disk stays out

**Found by** a model tester, by reading. It is open.

**How it shows.** A state outgrows one disk of 30 MiB, and that server leaves. After every key has been deleted, it still does not return.

**Cause.** The room that it waits for goes by its own outdated log. Only a member or a learner writes a checkpoint, and a server with no room may not learn.

**No fix was tried.** Deleting the log would free the room, but would make this an empty disk, of which a group tolerates only one. An operator can do that while the others serve.

**Test.** `tests/bugs/disks/a-server-whose-own-log-filled-its-disk-stays-out`.
