# One way to learn the record, and servers that refuse a stale plan

**The problem.** Every command got `(Client, Option<ManagedFleet>)`. `None` meant both "not managed" and "nobody said so within 250 ms". `record()` was the controller's version or any one server's copy, with one type, and only adoptions compared it with the operator's file. Model testers found five wrong answers there: W605, W606, W607, W614 and W619.

**The design.** `managed/remote/learning.rs` is the only search. It asks eight servers, follows the newest copy to its directory, and ends if a controller that can publish vouches. Otherwise it asks every server of the file and of the newest copy, parked ones too. `Certainty::of` is pure, and says sure, a copy (with how many copies back it), or behind the file. `reach` refuses the last, and commands that only look call `glance`. Servers run the same search, but stop at a few peers: a copy only goes forward, so they need no certainty, and a whole roll at each of 6,000 servers every two seconds would be a storm.

A removal names the generation and the group's custody, and an order names its version. The controller, and every server that records the order, refuse a stale one.

| Option | Why not |
| --- | --- |
| A longer grace | Any timer loses to a paused server. |
| Ask the whole roll at once, always | 6,000 TLS handshakes for each command in a fleet that is well. |
| A group that the copy lacks makes it "behind" | The fleet's first file lists every group that was later merged, so each such recovery would have been refused. It matters only to `backup` and `show --save`, which check it. |
| A removal names the exact version | Any other group's entry would refuse it, and N removals at once would take N² tries. |
| The order carries the whole record | Megabytes to each server, and a reload in mid-order changes the founder's plan. Servers that lack it are given it before the plan is made. |
| Judge "no copy" in every `Client` | Tried first. It failed 31 of the cache's tests, which never seek a record. It is now a result of the search. |

The design also meant to delete `is_by_record` and `lend_record`. The flag stays on the wire, since a server of 0.4.0 refuses an order without it, and lending moved from after the order to before the plan.

**Checked.** The directory's seeds now ask a random subset of servers after each of 750,000 steps, and check that any copy which may be trusted has every edit that was acted on. Planted mistake 46 is caught at seed 2. The first form of that check caught nothing, since the oracle counts the first adoption as an excuse for losses. The search itself, and the refusal of orders, have stories and scripts but no model.

**Costs.** With no controller, a command waits for every silent server's timeout, where it waited 250 ms. Its first survey does not ask those again, so `status` takes no longer. A command that does not survey, such as `revoke`, takes one timeout more. A 0.4.0 command's `force` is refused in a managed fleet.
