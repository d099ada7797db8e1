# P308. A lone server's clean stop after a failed write needed `force`

**Found by** a model tester, in the cure for [W303](2027-01-09-w303-a-lone-servers-unlogged-send.md).

**How it showed.** A write to the log of a roster of one failed. The disk recovered, and the server was stopped within a second. It exited with 0, and the group then needed `force`, and halted.

**Cause.** From the moment at which such a server backs its own new epoch, its log proves nothing until that epoch's first checkpoint. A leaver neither founds an epoch nor finishes a checkpoint.

**Fix.** The leave begins only once that checkpoint is written. To the protocol, the application has merely asked later. New sends wait from the start, as in any leave.

**Tests.** `tests/bugs/recovery/a-lone-servers-clean-stop-after-a-failed-write-needs-force`, and `a_lone_server_that_is_stopped_as_it_recovers_from_a_failed_write_needs_no_operator`, which failed before.

**Cost.** Such a stop takes up to 2 s longer while the disk still fails, and otherwise up to 20 s. If the checkpoint needs even longer, the stop reports that it has failed.
