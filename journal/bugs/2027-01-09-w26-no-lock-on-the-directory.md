# W26: a second process on one directory lost sales

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** A second container ran on a volume for seconds. Sales that the first then confirmed were sold again after a restart.

**Cause.** Only the peer port kept two processes apart, and notes were read before it was bound.

**Fix.** `flock` on the directory, before anything is read. Every disk call goes through `HeldDir`, which holds the lock during the call and refuses once the server has stopped.

**Tests.** `a_second_server_does_not_start_on_a_directory_that_is_in_use` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's three scripts.

**Cost, and what is left.** A second process waits two seconds and then exits. NFS does not carry a lock on a directory to other machines.

**Beside 0.2.0,** which takes no lock, an upgrade that started before the old server stopped sold 100 of 100 seats twice (`tests/bugs/recovery/an-upgrade-that-overlaps-0.2.0-loses-sales`). A start now asks for a read lease on each file of a log, which the kernel refuses while any process has the file open for writing. This build's own writers show themselves by a shared `flock`, since a stopped server in a living process may still have files open.
That sees 0.2.0 once it has written to a log, and not while it is still loading. NFS and SMB refuse leases for other reasons too, so they are not asked.
An overlapping rollback is unguarded, since the second process is then 0.2.0. Putting another name in `owner` while this build runs would keep it out, but would also block every rollback after a crash.
