# Should an owner pace itself by its members?

## The question, written before any machine was borrowed

[The cache's tail on 100 machines](2027-01-10-the-tail-on-100-machines.md) is 3.4 to 7.3 times that of bare servers, against two. That entry left one idea untried and two wastes unexplained.
**Does an owner's gap that follows its members' lateness shorten the tail? Do fewer pings, or fewer bare acknowledgements?** Each is tried by itself, on one set of machines, between runs of the bare servers.

The run is the same as there, and no smaller cluster answers it: a group of 40 needs 40 machines, six servers share each, and the tail comes from the slowest few of a hundred.

## The runs

The build was d0918d9b with [knobs and counters](results/2027-01-10-pacing-knobs.patch). These are runs of 20 s at 80,000 requests a second, in this order. Triples are p50, p99 and p99.9 in ms. **No sale was lost or made twice in any.**
Packets are all that the servers' machines sent in a second, and bare ones are the acknowledgements between peers that carried no data. Echoes are the UDP pings that took over 100 ms, of about 100,000.

- **Follow**: rounds are as far apart as the latest member is late, up to 40 ms.
- **Rises**: a fall in lateness is told to a peer only after 10 s without a ping.
- **Plain TCP**: the kernel's own timers, and acknowledgements always delayed.
- **Memory**: lateness halves in 10 s, in place of one.
- **Quiet**: Rises, Plain TCP and Memory, and a late server tests its paths less often.

| run | all requests | packets | bare | echoes | evicted |
| --- | --- | --- | --- | --- | --- |
| bare servers | 33, 149, 382 | 177,000 | 6,000 | 80 | |
| **default settings** | 71, 521, 867 | 244,000 | 50,000 | 324 | 0 |
| Follow | 93, 796, 995 | 237,000 | 48,000 | 362 | 4 |
| rounds at least 30 ms apart | 83, 509, 667 | 197,000 | 43,000 | 233 | 0 |
| Rises | 107, 9,992, 21,341 | 237,000 | 50,000 | 229 | 0 |
| Plain TCP | 119, 726, 908 | 211,000 | 30,000 | 230 | 0 |
| Memory | 89, 664, 1,510 | 205,000 | 41,000 | 80 | 1 |
| Quiet and Follow | 78, 380, 599 | 166,000 | 22,000 | 25 | 0 |
| bare servers | 53, 189, 251 | 141,000 | 7,000 | 30 | |
| **default settings** | 98, 733, 1,408 | 244,000 | 44,000 | 122 | 5 |
| Quiet and Follow | 69, 332, 457 | 179,000 | 15,000 | 20 | 1 |
| Follow, whose groups began late | 77, 763, 2,964 | 246,000 | 41,000 | 456 | 7 |
| Quiet | 56, 215, 349 | 203,000 | 23,000 | 21 | 0 |
| Rises | 95, 693, 945 | 230,000 | 42,000 | 202 | 0 |
| **default settings** | 104, 769, 1,490 | 243,000 | 45,000 | 81 | 0 |
| Quiet and Follow | 78, 473, 695 | 170,000 | 18,000 | 74 | 0 |
| bare servers | 50, 573, 838 | 151,000 | 7,000 | 169 | |

**With default settings the answer is still no.** The median run's p99.9 is 3.7 times the bare servers', and its p99 3.9 times. The bare servers themselves vary by three times.

- **Following the members was a wrong guess.** A large group's round already takes longer than such a gap, so waves hardly became fewer.
- **No change gains by itself. Together they do.** All four runs with Quiet beat all three with default settings, at p99 and at p99.9, and came to 0.9 to 1.8 times the bare servers' median p99.9. Their echoes were as quick as beside the bare servers, so the cache no longer filled the tunnels.
- **The bare acknowledgements** have two causes. The short retransmission timer, which a lossy network needs, also shortens the kernel's delay of an acknowledgement to under a round. And a connection that has once retransmitted, even needlessly, acknowledges every read. Undoing both removes two fifths of them, and a third of the retransmissions. The two were not tried apart.
- **The pings over lateness** come from its halving each second, and rising again. Memory cuts them from 1,000 to 2,800 a second to 400. They are only 1 to 3% of the frames. Probes, and the padded ping that goes with each, are a fifth.
- **Barriers for rounds that only read are over a quarter of the frames.** That is new, and nothing was tried against it.
- In the run that took 21 s, the busiest event fell behind its buyers' retries, which is a known issue. I do not think that Rises caused it, but have only the second run to show that.

## Why Quiet was not taken

Plain TCP removes what the main job needs on a network that loses packets, and Memory keeps timeouts long for a minute after any busy moment. Both would have to apply only to a server whose lateness keeps coming back, and then be timed on `deployed-churn` and `deployed-power`.
That rule is unbuilt, so the gain is a lead and no result. It is the first thing to try: **one state, "chronically late", in which a server forgets slowly, pings rarely and leaves TCP alone.**

## Where the time goes

The start is of the three runs with default settings, and the rest of one more, in which five machines were silenced and lost power for 10 s. It lost none of 462,747 sales, and evicted no healthy member under load until the five came back. Four of their servers were then evicted once more. Times are in seconds.

| phase | of | half | 90% | the last | limit |
| --- | --- | --- | --- | --- | --- |
| start, until every server has a view | 100 machines | 8.9 to 11.4 | 9.1 to 11.4 | 9.2 to 11.5 | not counted. The first view came 0.7 to 1.6 before the median |
| power cut, until a new view | 39 groups | 0.7 | 1.5 | 1.6 | 0.2: the timeout, and a few round trips |
| power back, until a view has the server | 30 servers | 2.1 | 3.0 | 3.5 | not counted |

In selling, a typical request takes 71 to 104 ms, and the slowest 1% over 521 to 769. The limit is what the bare servers took: 33 to 53, and 149 to 573.

| share of the servers' machines | the servers | the tunnels and the kernel's workers | waiting for a disk | taken by the host | idle |
| --- | --- | --- | --- | --- | --- |
| the cache | 20% | 22% | 4% | 12 to 18% | 39 to 43% |
| the busiest owner's machine | 25% | 47% | | 13% | 13% |
| bare servers | 4% | 19% | 6% | 11 to 21% | 50 to 59% |

**The last are last because one machine has more work.** The busiest event's owner receives 14,000 packets a second, and its machine's servers wait for a core over four times as long as they run. In groups of 40, p99.9 is 901 to 1,960 ms, and in groups of three 393 to 480.
Its worst episodes matched no stall of any machine. Some in the other groups matched stalls of the slowest machines, which lose 60% of their time to their hosts.

The cluster cost 76 core-hours.
