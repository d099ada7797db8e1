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

**It was only partly fixed,** until the second fix below. An independent reviewer played `large_sends_go_on_beside_a_relay_that_loses_them` with other seeds. It passes with its own, and failed with six of the next seven. These runs failed, with the sender evicted or refused, or a message 5 s late:

| round trip | 3 members | 5 members | 12 members |
| --- | --- | --- | --- |
| 100 ms | 0 of 20 | 0 of 20 | 0 of 8 |
| 160 ms | 0 of 20 | 1 of 20 | 1 of 8 |
| 300 ms | 9 of 20 | 0 of 20 | 1 of 8 |

The bad relay is taken again as soon as it is prompt, so every large send begins a race to be heard on the slow path. In one trace the bad relay itself led a flush, and dropped the sender as silent. The simulator's oracles found nothing wrong in any run.

Three attempts failed. A wait of 1.5 s in place of 1 s was no better. Nor was withholding the hello from a slow dial that is no longer needed. Keeping the longer wait while a relayed connection is closed and its successor is not yet open cut the 9 to 3, but made the larger views fail 13 times, where they had failed 4.

**Flapping.** In 32 stories a relay ran for 10 to 40 ms at a time, between pauses of 130 to 165 ms. The two ends logged 27 returns to the slow path, and none without this fix. No view changed. With real servers on two busy cores, none of 63 slow links was returned to before it was mended.
The second that a relayed member is given does not add up with other patience, by reading, and the slowest recovery in 6,000 fresh seeds took 4.6 s.

## The second fix

**The causes.** Traces showed that the race was lost in several ways, which is why each attempt at one of them failed.

- Nothing remembered the relay, so it was taken again just after the slow path had opened, and clogged again.
- An answer on a path of 300 ms came too late to count, so the sender was silent on the slow path too.
- The end that dialled lost the longer wait as soon as the other closed the relayed connection, and the first answer on the slow path could take over a second in all.
- The slow dial began late. A sender with both connections clogged made only brief dials, earned patience put off its doubt, and no timer ran for a dial that had to wait its turn.
- A flush waited half a second for a promise that was stuck in the relay.
- **A hang of its own:** the bad relay could lead a flush for good. It asked for the cut, the votes were stuck behind those chunks, and nobody else led while it kept beginning ballots.

**The fix.** Both ends remember a relay whose connection ended with a ping waiting (`link/setbacks.rs`). They prefer the slow path to it for 2 s, doubling up to 64 s, and doubt it at once when it is next taken.
The peer is given twice that path's round trip, and 1.5 s for its first answer. A ballot waits 400 ms longer for a member that is relayed. A coordinator that twice in a row lacks the cut when its ballot runs out lets all others go first ([and so now does any that twice runs out of time](2027-01-05-n-coordinator-behind-lossy-paths.md)).

These runs failed, each begun at another moment:

| round trip | 3 members | 5 members | 12 members |
| --- | --- | --- | --- |
| 100 ms | | 0 of 80 | 0 of 12 |
| 160 ms | | 0 of 80, and 3 before | 0 of 12 |
| 300 ms | 0 of 300, and 40 of 60 before | 4 of 140, and 2 of 50 before | 4 of 24, and 1 of 12 before |
| 400 ms | 7 of 30 | | |

The runs with 5 and 12 members were made before the last change, which was the missing timer. With that, and with the ballot's longer wait for distant members, which came later, the figures at 300 ms were 0 of 150, 2 of 140 and 3 of 24.
Those at 160 ms were as above, and at 400 ms 18 of 30 failed. The review's reproductions of H4, H11, H12, P2, P7 and P13 were run again with real processes, and none showed its bug.

**Tests.** `large_sends_go_on_whenever_a_relay_begins_to_lose_them` was the expected failure, and passes with the same steps. As the fix was built, its case was seen to fail without each of its parts, but for the ballot's longer wait.
With the whole fix it still fails without the coordinator's rest, and no longer without the 2 s. `a_relay_that_has_failed_once_is_soon_taken_again` fails without those, and `a_flush_waits_for_a_member_whose_relay_has_just_failed` without the longer wait.

**The cost.** A pair whose only relay has paused or clogged stays on its slow path for 2 s, and for up to a minute if that keeps happening. A member that falls silent just after its relay has failed is accused after 1.5 s, and not one.
A flush that a relayed member holds up takes 400 ms longer. The sum for a silent member still fits in five seconds. That for a healed cut does so only if the first able member leads without delay.
If a cut takes its coordinator over a second to fetch, another member takes the ballot over, which can cost 0.7 s. No format changed.

**What is left.** At 300 ms the larger views are no better than they were. In most traces the view was changing as the relay clogged. The distant member heard of no ballot, led its own, and dropped those whose promises came too late even for the longer wait.
In one, the bad relay led, since the complaints about it were stuck too. A wait of a whole second failed in none of 142 runs, but promise 5's sum has no room for it. At 400 ms the slow path connects too late for the half second that a member may lack direct paths.
`known_issue_a_larger_view_bears_a_relay_that_loses_large_packets_between_regions` shows it.

### Tests that changed

`large_sends_go_on_beside_a_relay_that_loses_them` played one moment for each of three distances and three sizes. At 300 ms it passed only by chance, as told above, and with this fix its moment is one of those that fail in a view of twelve.
It now plays three moments, the old one among them, at 100 and 160 ms in every size, with the same steps and limits. Its view of three at 300 ms is the first of the forty moments of the story that was the expected failure.
Its views of five and twelve at 300 ms are the first moment of the new expected failure, which goes on until it meets the bug.
