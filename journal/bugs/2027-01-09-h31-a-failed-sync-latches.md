# H31: one failed sync of the directory refused writes until a restart

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Every write got `MISCONF`, with 3 GiB free.

**Cause.** A log that had failed in its upkeep was reported as full. Only a failed append reopens a log, and a full one is given none.

**Fix.** A failed log is not a full one. It asks for a checkpoint, whose append fails and has it opened afresh.

**Tests.** `a_log_that_fails_while_it_is_idle_is_written_afresh` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's script.

**Cost, and what is left.** The member gives up its place once, as after any failed write.
