# W28: servers logged to files that a late mount had hidden

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Each volume was mounted two seconds after its server started. At the next restart of all, 1,000 seats were sold again.

**Cause.** Nothing checked that an open log was still in the data directory.

**Fix.** After each sync the log's name must still lead to it, and every other call checks that the path leads to the locked directory. Otherwise the disk has failed. The states on the volume that turned up are marked as outdated, since the next start could not tell. Carrying on in that volume was rejected on paper: it may hold the only copy of a group that this process knows nothing of.

**Tests.** `a_volume_that_hides_the_directory_is_a_failed_disk_and_has_no_vote` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's script.

**Cost, and what is left.** One `stat` for each sync, and a listing twice a second. The server must be restarted. A volume that is first mounted after that process has ended is an old disk, and cannot be told.
