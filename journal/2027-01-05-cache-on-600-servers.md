# The cache on 600 servers

The cache had been measured on a handful of servers. `viewsync-onsale fleet` (284f10e) runs it on 600, with TLS. [The manual](../docs/cache-fleet.md) says how.

## A fleet that waits for `init`

A server with no primary asked its whole roster where they stand five times a second. For this fleet that is about 140,000 messages a second, in order to learn that nobody has run `init`.

| | waiting | idle |
| --- | --- | --- |
| Ask every ten seconds while every answer is blank and every file agrees (cd7ca49) | 2.67 cores | 1.75 |
| Also do not apply the rules for a new epoch in that state (ac26b0d) | 1.44 | 1.39 |

Each figure is over 20 s. Four later measurements of 3 s gave 1.2 to 1.5 cores waiting, and 1.5 to 2.0 idle.

The wrong guess was that messages were the whole cost. Half of what remained went into finding the commonest file, which compares every roster with every other, and did so for each message.

Old answers count for longer in that state, which is safe because nothing is founded from it. An order needs fresh answers from every participant, and one answer that is not blank ends the state and drops the old ones.
At ac26b0d, 20,000 seeds pass. Of 16 mechanical mutants of the new conditions, the stories catch 14. One survivor only undoes the second row above. The other lets a server ask seldom while it is pledged to a founder, and no story shows that doing harm.

With one server frozen, `viewsync init` took 25 s, started 149 groups, and printed the command for the last.

## Under load

All these runs shared a 32-core machine with other work, which often took some of the 12 cores that they were given. What the servers got is in the table.

| build | requests a second | servers' cores | p50, p99 (ms) |
| --- | --- | --- | --- |
| 195f850, huge pages | 5,000, and then 6 faults and the edit | 11.1 | 6.9, 34; p99 91 with faults |
| the same | 2,000, rising to 20,000 | 5.1 to 7.3 | seconds, from the start |
| ac26b0d | 4,000, and then 15 faults and the edit | 10.9 | 49, 511; p99 448 with faults |
| the same run | 8,000; 12,000 | 11.0; 11.1 | p99 11,489; 10,046 |
| ac26b0d, with small pages and then huge | 2,000 and 4,000 | 3.8 to 6.6 | seconds, from the start |
| ac26b0d, buyers ask any server | 2,000 | 4.7 | p50 38,481; the run was stopped before its seats were read |
| `fleet-peak`, without faults or TLS | 2,000 | 4.4 and 4.6 | to committed: 0.9, 2.8 and 1.2, 6.1 |
| the same | 20,000 | 9.2 | to committed: 40, 160 |

Every run that ended sold no seat twice, lost no sale and answered every buyer. The check can fail: after 17 sold seats were deleted by hand, it reported 17 sales lost.

**The aim was 20,000 requests a second for at most twice the CPU of `fleet-peak`, and these runs cannot show it.** Both programs fill whatever cores they have, so the comparison needs a whole machine.
What they do show is that `fleet-peak` kept up with 20,000 on 9 cores, and the cache did not keep up with 8,000 on 11.

A saturated fleet moves keys all the time, since healthy owners miss their 25 ms. One run logged 200,000 lines about it, every member logging each move. That looked like the cause of the collapse, but it is not.
On 200 servers and four cores at 3,000 a second, p99 was 343 ms with moves, and 969 ms with them switched off. A third run, with moves and a profiler, gave 825 ms.
The profile is flat: no function has more than 4% of the time. The likelier cause is that batches stay small. A group of 40 has 1,600 pairs of a forwarder and an owner, each with its own batches,
and every batch, even of reads, costs a request, a broadcast, two confirmations and a reply. Fewer partitions in a large group would be the first thing to try.
