# P222: a log has no bound while its checkpoint is late

**Found by** a model, by reading. It is cured in 0.4.0: [at its bound, a member acknowledges no more](../2027-01-10-a-majority-of-disks.md#a-bound-on-a-log).

**How it shows.** An application withholds its snapshots, and the log passes 65 MiB. It would grow until the disk is full, and sends would then be refused. Nothing is lost.

**Why 0.3.0 had no fix.** Only a snapshot lets records go, so a bound must refuse sends or drop the member. That would stop a group whose disk has room, and whose checkpoint may only be slow.

**Test.** `a_log_has_a_bound_while_its_checkpoint_is_late_and_sends_go_on_after_it`.
