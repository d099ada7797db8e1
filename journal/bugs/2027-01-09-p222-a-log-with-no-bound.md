# P222: a log has no bound while its checkpoint is late

**Found by** a model, by reading. It is open.

**How it shows.** An application withholds its snapshots, and the log passes 65 MiB. It would grow until the disk is full, and sends would then be refused. Nothing is lost.

**No fix was built.** Only a snapshot lets records go, so a bound must refuse sends or drop the member. That would stop a group whose disk has room, and whose checkpoint may only be slow.

**Test.** `known_issue_a_log_has_a_bound_while_its_checkpoint_is_late`.
