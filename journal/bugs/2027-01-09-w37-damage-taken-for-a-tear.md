# W37: damage to the last confirmed write counted as a torn write

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** One bit was flipped in the last sale of a roster of one. The seat was sold again, with no halt.

**Cause.** A last batch that could not be read was always dropped in silence.

**Fix.** The name of an empty file marks how far the log is synced, at a stop and after 200 ms without an append. A log that falls short of it is a state, and no vote or proof. A last batch that begins well and cannot be read is a doubt: no proof on a roster of one, nor beside a disk with no state. Either lasts, in a file, until the next checkpoint. The first page of a write now goes last, so that a kill leaves no such batch.

**Tests.** `damage_to_the_last_write_is_reported_after_a_stop_or_a_crash` in `crates/viewsync/tests/sockets/disk_faults.rs`, `a_lost_last_batch_leaves_a_doubt_that_only_a_checkpoint_ends` in the store, and the tester's script.

**Cost, and what is left.** One sync of the directory whenever a log goes idle. A write that a power cut really tore now needs `force` on a roster of one, or beside an empty disk. A write whose first 16 bytes are destroyed, after a crash that came before its end mark, leaves no trace.

**A hole in the cure.** A model tester damaged the last sale on one disk and emptied the other, and the seat was sold twice under `nothing-lost` (`tests/bugs/recovery/a-checkpoint-forgets-that-the-log-was-torn`). The torn log resumed its place and at once wrote a checkpoint of the same doubtful state, which ended the doubt. A member that has resumed from such a log now writes none until it is in a view that was decided since its start.

Its `CASE=both` damages the same last write on both disks that have it, and still sells the seat again. That was [W110](2027-01-09-w110-one-write-damaged-on-two-disks.md), whose cure leaves only the logs of 0.2.0 with a torn last write.
