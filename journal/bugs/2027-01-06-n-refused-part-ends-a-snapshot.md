# A part that was refused with `ERR` ended its snapshot

**How it showed.** An independent tester of the clients gave a part that was a little too large. It got `ERR`, which promises that nothing was done, and the next part got `CANCELLED`. No state was wrong.

**Cause.** The sidecar took the snapshot's writer out of its place for each part, and dropped it on any error. By reading, the same happened if the connection closed while a part waited.

**Fix.** The writer stays in its place until the snapshot is over (`sidecar/snapshots.rs`).

**Test.** `a_snapshot_with_a_part_missing_never_becomes_state` has gained that case. Without the fix that fails, and with it the tester's script no longer shows the bug. The close has no test.

**Cost.** A client that closes while a part waits, and sends no `ABORT`, now holds the joiner up for as long as the manual says.
