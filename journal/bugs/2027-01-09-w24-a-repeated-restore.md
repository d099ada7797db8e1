# W24: a repeated restore opened a group with wrong seats

**Found by** a model tester, on 0.2.0.

**How it showed.** A paused or stalled `restore --resume` was run again. Both used one scratch key, and one exited with 0 and opened a group with seats missing or sold to others.

**Cause.** `HALT` began no era, so an older restore could still write and resume. Nothing compared the group with the file.

**Fix.** Each `HALT` now begins an era with a number, in the replicated state. A restore uses one connection for each group, from `HALT` to `RESUME`, and the owner refuses that connection once any other has halted or written. So a late `RESUME` cannot open a group that was emptied by hand either. The restore then fetches a snapshot and compares a digest of each key with the file's.

A new era alone was rejected: it goes by the age of connections, so two `HALT`s within 100 ms would both count as the latest. The new fields are optional, so this works at format 6. An owner that runs 0.2.0 fences nothing, and then only the comparison guards.

The same change cures three more. H43: keys that the group has are not built again, and old scratch keys are deleted first. P20: the owner is asked whether each group is halted or empty before anything changes. P21: a share that includes the backup's is enough.
H42 is cured by starting a `carry_on` group with its settings in doubt, which halts it. The first attempt failed every script that restores a new group, since a founder dropped any plan that differed from its own. It now accepts added doubt.

**Test.** `a_restore_shuts_out_every_earlier_restore_and_refill_under_any_owner` and its neighbours in the cache's `backups.rs`, and the scripts in `tests/bugs/operator`.

**Cost.** A restore reads each group twice more, and keeps three digests for each key. It was not timed. An operator's connection from before a `HALT` can no longer resume the group.

**A bug in the first cure of H42.** It let a founder follow any plan that had more doubt about settings than the answers. Seeds 1984 and `--durable` 232 failed `settings-in-doubt`: an order that was planned before the files were put right was carried out with its stale doubt, which would halt a cache needlessly. The oracle was right. The operator's wish is now a field of its own, `doubt_is_ordered`, and the rest of a plan must match as before.
