# P308. A lone server's clean stop after a failed write needed `force`

**Found by** a model tester, in the cure for [W303](2027-01-09-w303-a-lone-servers-unlogged-send.md).

**How it showed.** A write to the log of a roster of one failed. The disk recovered, and the server was stopped within a second. It exited with 0, and the group then needed `force`, and halted.

**Cause.** From the moment at which such a server backs its own new epoch, its log proves nothing until that epoch's first checkpoint. A leaver neither founds an epoch nor finishes a checkpoint.

**Fix.** The leave begins only once that checkpoint is written. To the protocol, the application has merely asked later. New sends wait from the start, as in any leave.

**Tests.** `tests/bugs/recovery/a-lone-servers-clean-stop-after-a-failed-write-needs-force`, and `a_lone_server_that_is_stopped_as_it_recovers_from_a_failed_write_needs_no_operator`, which failed before.

**That was not enough.** A second model tester showed that the wait could end while a retry was with the disk. The retry then worked, which cost the log its proof, and the server still exited with 0. That timing had been harmless before the fix. The exit was also 0 if the disk worked for one retry and failed again. I had taken a failing disk to mean that nothing had reached it.

**Second fix.** The leaver gives up on a disk only just as a retry fails. Any stop that still owes the checkpoint exits with 3.

**Tests.** `tests/bugs/recovery/a-lone-servers-stop-on-a-recovering-disk-exits-0-and-needs-force`, which failed before, and `a_lone_server_that_is_stopped_as_its_disk_fails_again_says_that_the_stop_is_a_crash`.

**Cost.** Such a stop takes up to 2 s longer while the disk still fails, and otherwise up to 20 s. If the checkpoint is not written by then, the stop exits with 3, even where the log turns out to be enough. The next start may need `force`, which is [P425](2027-01-09-p425-failed-writes-and-a-power-cut.md).
