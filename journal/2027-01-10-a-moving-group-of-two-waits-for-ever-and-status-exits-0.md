# H618: a moving group of two waited for ever, and `status` exited with 0

A model tester moved a durable group from ab to acd, cut the power, and brought b back empty. a founded an epoch and stayed alone. The simulator's cut in a move found the same, in seed 1861.

**Cause.** b's file no longer gave it the group, so it never joined. A durable founder sends nothing until there is a second disk, and may not change the roster alone.

**Fix.** If both servers' files ask for the move, the leaver has no trace of the group, and every new server answers with the same file, the new epoch begins on the new roster, with the founder. That is the approval of
any move, and the same way as the last step to a roster of one. The model of restarts has it as `--stranded`.
Where the files differ, the founder still waits. `status` then calls the group `failing`, and exits with 3.

**Not taken.** Letting a lone founder admit newcomers: a server of the old roster with an old log could then found a second epoch without them. Having an empty server join whatever group
a caller says it is in: every application would have to join groups that neither its file nor its disk knows.

**Tests.** `tests/bugs/restarts/a-moving-group-of-two-waits-for-ever-and-status-exits-0`, the durable seeds, and `a_durable_founder_that_nobody_is_joining_is_failing`.
