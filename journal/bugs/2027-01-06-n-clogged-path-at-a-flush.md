# One path that kept clogging cost a healthy member its place at a flush

**How it showed.** An independent tester of the links put five sidecars 60 to 80 ms apart. The one path between the two oldest dropped large packets, or carried 30 KB a second, and the youngest left and joined.
One of the two was dropped in 9 of 240 view changes, although each had direct paths to a majority. No data was lost.

**The causes.** Such a path connects promptly, so both ends return to it about once a second, and a flush often begins on a connection that has just clogged. Three things then went wrong.

- Healthy relays were shunned. Since [a relay that has failed is remembered](2027-01-05-n-relay-that-loses-large-packets.md), a ping that was 50 ms old when its connection ended counted against the relay, even if no pong could have come by then.
- A flush's longer wait for a relayed member ended a second after the return to the direct path, often in the middle of the flush.
- When a third member took the flush over, its ballot waited only 100 ms. That is hardly one round trip here, and a promise follows its author's chunks, which can cost it another.

**The fix.** A ping counts against a relay only once it has waited 50 ms longer than the connection's fastest pong took. Before the first pong, twice the round trip to the relay stands in for that.
The longer wait applies for four seconds after a return. Every ballot waits for at least two round trips to a majority and 50 ms, within the time of its phase.

**Tests.** `a_healthy_relay_is_not_shunned_for_its_distance` and `a_path_that_loses_large_packets_costs_nobody_a_place_at_a_flush` fail without the fix.
With the tester's script and real processes, nobody was dropped in 180 view changes, and relays were shunned 2 to 6 times in a run of 60. That was before a last small change, for a relay whose own connection has just been replaced.

**The cost.** A flush waits up to 1.3 s, and not 0.5, for a member that does not promise and was relayed in the last four seconds. Promise 5's sum already allows for that wait.
Where round trips are over 25 ms, a later ballot waits longer for a straggler. A distant relay that does clog is shunned only once a ping has waited its round trip longer. No format changed.

**Attempts that failed.** Mending the shunning alone hardly changed how often a member was dropped in the simulator. Nor did it help to give the longer wait while an offer or a dial through a relay was under way.
A first version had a later ballot wait one round trip and 50 ms, and went by the fastest pong that the relay had ever given. It passed in the simulator, but real processes still dropped a member in 3 of 180 view changes.

**What is left.** The ends still return to the bad path, so sends can wait for 1.6 s. With longer round trips a member is still dropped now and then, as `known_issue_a_path_that_loses_large_packets_between_regions_costs_nobody_a_place_at_a_flush` shows.

**Attempts to break it.** An independent tester of this fix (d0457c0) saw nobody dropped in 100 joins and leaves beside a thin or MTU-limited path at 80 to 100 ms, nor in 29 failures of a relay.
That tester's 126 random faults and about 500 scripted view changes ran with this fix too. They are recorded in [the entry on distant members](2027-01-06-n-distant-from-the-start.md), with two open bugs and three untraced leads.
One lead may belong here: a member with one path of 30% loss was dropped once, among twelve servers with eight bad paths.
