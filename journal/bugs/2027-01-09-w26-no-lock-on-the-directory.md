# W26: a second process on one directory lost sales

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** A second container ran on a volume for seconds. Sales that the first then confirmed were sold again after a restart.

**Cause.** Only the peer port kept two processes apart, and notes were read before it was bound.

**Fix.** `flock` on the directory, before anything is read. Every disk call goes through `HeldDir`, which holds the lock during the call and refuses once the server has stopped.

**Tests.** `a_second_server_does_not_start_on_a_directory_that_is_in_use` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's three scripts.

**Cost, and what is left.** A second process waits two seconds and then exits. NFS does not carry a lock on a directory to other machines.
