# P503. Files once stayed large after the state had shrunk (open)

**Found by** [the check of every promise](../2027-01-09-every-promise-3.md), against D19. 406 MiB were left in one run at 5b6c13e9. It did not recur in 43 more, nor in 21 at fd0a3a4f.

**Cause.** Not known. The tester's guess: `sync` in `data_dir/log.rs` resets `peak_snapshot_bytes` when the mark is synced, which can be after the deletion although the snapshot is from before it. A script for that order did not show it.

**Test.** `disks/files-stay-large-after-the-state-has-shrunk`, which nearly always passes.
