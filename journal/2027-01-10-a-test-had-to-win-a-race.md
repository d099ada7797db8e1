# A test had to win a race

**Found by** CI, which it failed.

**How it showed.** `a_client_that_is_slow_to_read_a_channels_snapshot…` ended with "the snapshot was always withdrawn first".

**Cause.** The test was wrong. Its client has to read a sidecar's snapshot after the group has stopped being a channel, and before its own sidecar hears that the donor has gone. The same view causes both. The test tried ten times, and lost them all.

**Fix.** `channel_snapshots.rs` has no race. A member in the test's process takes a real sidecar's snapshot, and two others give it to a client of an ordinary group. The old test plays once, and accepts either order, provided that the client takes nothing.

**As strict.** Two mistakes were planted: a sidecar gives an empty snapshot, and a client is handed the marked part. The new test caught both.
