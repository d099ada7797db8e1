# A client took a channel's empty snapshot for its group's state

**How it showed.** An ordinary group with a stable send was edited into a channel, and sidecars took two of its three seats. The third server came back with no note and the file from before the edit, so its client could `JOIN`.
That client was given a sidecar's empty snapshot, and became a member. A client that had kept its seat through the edit, and was then evicted, would learn in the same way.
If the edit is undone, the sidecars leave and such a client stays. It then counts as a holder of the state, beside clients that really have it, and nothing says that anything was lost.

**Cause.** [W5's fix](2027-01-05-w5-one-wrong-file-empties-the-state.md) keeps a sidecar out of an ordinary group, whatever its file says. Only `JOIN` kept a client out of a channel.

**Fix.** If the agreed settings say that the group is a channel when a client's snapshot ends, the client reads `left off-roster` in place of `snapshot-end`, and the sidecar takes the seat (`sidecar/stream.rs`).
So the only clients in a channel are those that have been members since before it was one, and they have every message.

**Test.** `a_client_never_takes_a_channels_empty_snapshot_for_the_state` uses real sidecars, and fails without the fix.

**Cost.** A client that is evicted from a channel does not return, even if its donor was another client. If every client has gone when the edit is undone, the group forms anew, and says that data may have been lost.

## The first fix missed a client that was slow

An independent tester of that fix had the client read the end of the snapshot only after the edit had been undone. It took the empty state, founded the next epoch, and overwrote the client that had the real one, five times of five.
The sidecar asked what was agreed when the client read, and not what the snapshot was.

A sidecar's snapshot now has one part, which says that it is no state, and a client reads `left off-roster` in place of that part. `a_client_that_is_slow_to_read_a_channels_snapshot_does_not_take_it_once_the_edit_is_undone` fails without that, and the tester's script no longer shows the bug.
The cost is that a member which uses the Rust API in a channel is given that part too, and that no client can use those same bytes as a part of its own.
Another tester gave such a part in an ordinary group, whose joiner then read a false `left off-roster`. The part now gets `ERR`, and the manual says so.
