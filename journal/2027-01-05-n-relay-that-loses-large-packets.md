# A relay that lost large packets kept a slow path from being used

**How it showed.** Two members went around a slow path through a third, whose network then dropped large packets. No large message ever got from one to the other.

**The causes.** The known issue said that the relay was chosen again and again. A trace showed more than that.

- In a view of three, both of the sender's connections clog at once. The other two find it silent, one of them only through the relay, and evict it within half a second. It rejoins through the same relay, and its next large message evicts it again.
- The slow path was tried in earnest only after a second of silence. The sender still hears the others, so it never was.
- A relay that gets no data itself stays prompt, so its offer of a new connection was taken at once, and that clogged too.
- A server outside the view did not ping those that it asked. If their answers were stuck in such a relay, nothing noticed for the 8 s until a keepalive.

**The fix.** A relay is in doubt if a pong through it is overdue, and either its own pong is too or it offers again. The direct path is then dialled with the ordinary timeouts, and that relay's offer is put off for a second.
A member that is reached through a relay, or was in the last second, is accused only after a second. A server with no primary pings those that do not answer it.

**An attempt that failed.** Shunning a relay after its fifth connection in four seconds changed nothing in the story, where the sender is evicted before the second. It was taken out.

**Tests.** `a_relay_that_loses_large_packets_is_given_up_for_a_slow_path` was the expected failure, and is unchanged. It fails without the direct dial, and without the longer wait.
`large_sends_go_on_beside_a_relay_that_loses_them` repeats the sends in views of 3, 5 and 12, with three distances, and found the last cause. `a_relay_that_offers_in_place_of_its_own_connection_comes_after_the_direct_path` holds the third cause.

**The cost.** A silent member is evicted after a second, and not 200 ms, if the verdict needs the word of a member that reached it through a relay. A member that is cut off may likewise take a second to refuse sends. That is within the 1.5 s that promise 5 already allows for patience.
A relay that pauses has its pair on the slow path until another is found, or it wakes. A bad relay is taken again once it is prompt, so each large message may cost a reconnection. No format changed.

## Attempts to break it

**It is only partly fixed.** An independent reviewer played `large_sends_go_on_beside_a_relay_that_loses_them` with other seeds. It passes with its own, and failed with six of the next seven. These runs failed, with the sender evicted or refused, or a message 5 s late:

| round trip | 3 members | 5 members | 12 members |
| --- | --- | --- | --- |
| 100 ms | 0 of 20 | 0 of 20 | 0 of 8 |
| 160 ms | 0 of 20 | 1 of 20 | 1 of 8 |
| 300 ms | 9 of 20 | 0 of 20 | 1 of 8 |

The bad relay is taken again as soon as it is prompt, so every large send begins a race to be heard on the slow path. In one trace the bad relay itself led a flush, and dropped the sender as silent. The simulator's oracles found nothing wrong in any run.
`known_issue_large_sends_go_on_whenever_a_relay_begins_to_lose_them` shows it. The story that passes is deterministic, but any change to the timing of links can make it fail.

Three attempts failed. A wait of 1.5 s in place of 1 s was no better. Nor was withholding the hello from a slow dial that is no longer needed. Keeping the longer wait while a relayed connection is closed and its successor is not yet open cut the 9 to 3, but made the larger views fail 13 times, where they had failed 4.
What is left to try is to remember which relay has clogged, and not to take it again.

**Flapping.** In 32 stories a relay ran for 10 to 40 ms at a time, between pauses of 130 to 165 ms. The two ends logged 27 returns to the slow path, and none without this fix. No view changed. With real servers on two busy cores, none of 63 slow links was returned to before it was mended.
The second that a relayed member is given does not add up with other patience, by reading, and the slowest recovery in 6,000 fresh seeds took 4.6 s.
