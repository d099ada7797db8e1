# One test of whether a change is done

**Problem.** `reload` waited for the disks, since bug A3. `apply`, `create`, `init`, `drain` and `rebalance` each had their own idea of
"done", which was "agreed in memory", and the check of a move's target read only the record. That gave W609, W610 and P603.

**Choice.** `Client::complete` (`viewsync-ops/src/completion.rs`) is `reload`'s test, moved, with a goal for each group:

| Goal | Used by | Done when |
| --- | --- | --- |
| `File` | `reload` | It has the file's configuration, on the disks of its members and of the servers that it has left |
| `Wanted` | `apply` | The same, for what its servers ask for once they have followed the record |
| `Running` | `init`, `create`, `drain`, `rebalance`, a move's target | Every member has synced its view. It gives back that configuration |

Two things are stricter than `reload` was. A member counts only if it says itself that it is in a view with that configuration: asked a
moment earlier, as a learner, it had nothing unsynced. And a durable founder that is still alone is not done.

**Options.**
- *A flag in each server's report, added up by the controller.* It needs no more requests, but it would be a second test beside `reload`'s,
  which unmanaged fleets need, and servers of 0.4.0 would not set it. Their `/status` already says what is unsynced.
- *Ask the whole fleet.* A creation would then cost as much as `status`. Only the group's own servers are asked, unless they do not show it running.
- *Have `drain` wait for the drained server's note too.* A server is often drained because of its disk, so it does not.

**Cost.** One more request to each server of the group, and the time of its syncs. `apply` now also waits for groups that its file names
and does not change, since an earlier run may have changed them. So a whole file, applied beside a stuck move, exits with 3.
