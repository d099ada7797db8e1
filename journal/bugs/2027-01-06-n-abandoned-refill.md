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

**Tests.** `what_is_left_of_an_abandoned_refill_overwrites_no_later_sale`, `a_refill_of_an_earlier_halt_is_refused_and_so_is_a_write_behind_the_resume`,
`an_operators_write_that_was_on_its_way_during_a_resume_is_refused` and `a_connection_that_has_written_is_outdated_though_its_servers_clock_stood_still`.

**Cost.** An operator's long-lived connection must be opened again after a halt or a `RESUME`. `RESUME` takes a second broadcast and 100 ms more, and at `"committed"` it does not take effect while a member is stalled.
Batches, snapshots and the cache's messages have changed, so cache servers of this build and of earlier ones cannot serve each other.

**What it did not cover.** A tool that sends its data without waiting for any answer, to a server that accepts the connection only after the `RESUME`, looks exactly like an operator who writes to an open group.
The same goes for a server whose monotonic clock stands still from before a connection's first write is answered until after the `RESUME`. Both are closed below for an open group.

## Attempts to break it

An independent tester brought an era's id back. Under `carry_on`, a group that was rebooted as a whole began again in the era of an empty state, which a server outside it still knew, so an old connection's write took a seat.
Every epoch that may have lost data now begins an era, whether it halts or not. `a_loss_with_no_halt_does_not_bring_back_the_era_of_an_abandoned_refill` is the test.

The same tester found that between servers 300 ms apart, a refill that begins the moment that `force` returns is refused as abandoned. That is the safe side, and a new connection cures it.

## An open group takes no refill

The author of the fix above listed those two ways, and another developer showed the first with real processes: the refill waited in the backlog of a paused server, and took a resold seat from its buyer.

**Fix.** The operator may no longer write to an open group. The owner answers `NOTHALTED` from its own state, so neither a clock nor a connection's age has a part in it.
That also replaces the questions to [groups with the same prefix](2027-01-06-n-refill-of-a-shared-prefix.md), whose code has gone. Eras remain, to keep a refill out of a later halt.

**Tests.** `a_refill_that_is_accepted_only_after_the_resume_overwrites_no_sale` fails without the fix. A stopped clock is not played, since the refusal reads none.
Four tests ended by asserting that the operator can write to an open group, and now assert that it cannot: the first three under "Tests" above, and `a_refill_overwrites_no_sale_of_an_open_group_with_the_same_prefix`. The test of a loss with no halt began with such a write, which an ordinary client now makes.
An independent tester tried every kind of write through a member and through an outsider, a member that slept through a halt, and an old connection. The fix held, and the tester found the five changed tests as strict as before.

**Cost.** A write to an open group must come from an ordinary client, which can be refused with `BUSY` and needs a free place. That includes a bulk load, and the refill of a group that carries on after a loss.

**What stays.** Each needs a tool that does not wait for `AUTH`, or a clock that stands still, as before.

- The late refill arrives in a *later halt*, after that halt's own refill of the key. No server can tell it from a refill for that halt, since it has the same bytes on a connection of the same age.
  Refusing commands that arrive together with `AUTH` would not do, as the network can part them. A cure needs the refill itself to name its epoch, which is a new command and a new procedure for every tool. It [was built later](2027-01-06-o-refill-names-its-halt.md).
- By reading, and not shown: at `"committed"`, while a `RESUME` is under way, keys might move from a member that has applied it and sold to one that has yet to apply it, which would take a refill that was accepted in just that moment.

Another tester brought the first era back by starting the group as new after every disk had been lost. Such a group is open, so it now takes no write of the operator's at all.
