# H29: `SCRIPT LOAD` took gigabytes

**Found by** a model tester, on 0.2.0.

**How it showed.** With 50 groups, 300 clients that each loaded a script of 200 KB took 3 GB at their server.

**Cause.** The limit on unanswered commands decides which clients are read from. A command for every group was copied after that.

**Fix.** Such a command starts only while the queued requests of all clients are under that limit, unless its copies are small. It gets `BUSY` if it has waited 10 s. Also, `SCRIPT KILL` in a fleet of several groups now answers `NOTBUSY`, and not `INDOUBT`.

**Test.** `the_copies_of_a_command_for_every_group_wait_for_room`, which failed before the fix, and the script in `tests/bugs/cache`.

**Cost.** A rush of large scripts can get `BUSY` with no deadline set.
