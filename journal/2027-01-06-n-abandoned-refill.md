# An abandoned refill overwrote later sales

**How it showed.** An independent tester of the operator's tools cut the operator's path to a member during `redis-cli --pipe`, sent the file again to another member as the manual says, and resumed the group.
Buyers cancelled and resold seats. When the path healed, the kernel delivered the rest of the old connection, and 60 to 128 confirmed seats went back to their old owners. Nothing halted.

**Cause.** Nothing tied a refill's write to the halt that it was for, and the operator may also write to an open group.

**Fix.** A group's replicated state has an *era*, which changes at each halt for a loss and at each `RESUME` (`era.rs`). The operator may write only on a connection that was opened in the present era.

- The client's server judges the connection, and its batch names the era that it judged by. An owner in another era turns the batch back, and says how old its era is. That covers servers outside the group, and batches that were already on their way.
- The news of an era's age is always late, which can only refuse too much. A connection that has been served in one era is outdated in the next whatever the clocks say.
- `RESUME` first ends the era, and opens the group only once that is stable. Otherwise keys could move from a member that had begun to sell to one that had heard of neither.
- A `RESUME` behind refused writes is refused, or a pipeline would open a group that it had failed to refill.

Marking a connection at its first write to a halted group was considered and not built: it misses a connection whose first write is the late one.

**Tests.** `what_is_left_of_an_abandoned_refill_overwrites_no_later_sale`, `a_refill_of_an_earlier_halt_is_refused_and_the_connection_that_resumes_may_go_on`,
`an_operators_write_that_was_on_its_way_during_a_resume_is_refused` and `a_connection_that_has_written_is_outdated_though_its_servers_clock_stood_still`.

**Cost.** An operator's long-lived connection must be opened again after a halt or a `RESUME`. `RESUME` takes a second broadcast and 100 ms more, and at `"committed"` it does not take effect while a member is stalled.
Batches, snapshots and the cache's messages have changed, so cache servers of this build and of earlier ones cannot serve each other.

**What it does not cover.** A tool that sends its data without waiting for any answer, to a server that accepts the connection only after the `RESUME`, looks exactly like an operator who writes to an open group.
The same goes for a server whose monotonic clock stands still from before a connection's first write is answered until after the `RESUME`. The manual says both.

## Attempts to break it

An independent tester brought an era's id back. Under `carry_on`, a group that was rebooted as a whole began again in the era of an empty state, which a server outside it still knew, so an old connection's write took a seat.
Every epoch that may have lost data now begins an era, whether it halts or not. `a_loss_with_no_halt_does_not_bring_back_the_era_of_an_abandoned_refill` is the test.

The same tester found that between servers 300 ms apart, a refill that begins the moment that `force` returns is refused as abandoned. That is the safe side, and a new connection cures it.
