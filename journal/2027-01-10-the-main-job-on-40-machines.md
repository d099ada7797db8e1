# The main job on 40 machines

## The question, written before any machine was borrowed

Every figure for the main job comes from one machine, with an emulated network and disks in memory. **What does it take with a member to a machine, in three sites, and where does that time go?**
It is `deployed-churn`: a durable group of 40 with TLS and 128 MiB of state, at 80,000 messages a second. Then the load is raised until it fails, and a whole site loses power. A member to a machine needs 40.

## The runs

The machines have four cores and their own disks. The sites lose 0.1% of the packets between them, and every path takes 2 ms, within a site too. Packets may be of 60,000 bytes, since at 1,500 a tunnel cannot carry a relay's traffic.
The build had the waves and the ring of 49ef1ac0, with link-time optimisation, and the clocks were set first. **Every promise held in every run.** These are in the order in which they ran. Times are in ms, of the sends that became stable.

| run | seconds | p50, p99, p99.9 | refused | healthy members evicted | cores |
| --- | --- | --- | --- | --- | --- |
| 50 sends a second | 15 | 10, 36, 63 | | 0, and 1 as it started | 2.0 |
| 80,000, with no faults | 25 | 35, 133, 170 | 0.3% | 1, and 2 as it started | 15.9 |
| 20,000 | 15 | 34, 79, 113 | | 0, and 1 as it started | 12.0 |
| **`deployed-churn`** | 75 | **36, 114, 231** | | 0 | 13.7 |
| 80,000, with the waves and the ring of d0918d9b | 25 | 28, 108, 160 | | 1 | 15.0 |
| 80,000 | 25 | 55, 524, 754 | 0.2% | 1 | 14.8 |
| 160,000 | 15 | 109, 3,572, 3,834 | 2% | 2 | 24.3 |
| 320,000, of which 265,000 became stable | 15 | 283, 11,010, 11,090 | 13% | 5 | 30.8 |
| **`deployed-churn`** | 75 | **39, 102, 223** | | 0 | 13.5 |
| 80,000, and a site is silenced and loses power for 10 s | 45 | 38, 215, 307 | | 0 | 13.3 |

**It misses the target of 25 ms by nine times**, though the limit below misses it too. Nine of the ten evictions under load were for lagging.
The one run with the older waves had the best median at that rate. The newer ones were tuned on one machine, but runs of one build differ by more than that, so it is only a lead.

## Beside the limit

Every machine timed a bare UDP echo to its neighbour 40 times a second, and a sync of 4 KiB ten times. The limit for a moment is the largest echo plus sync among the 40 machines, and one more echo for the way to the root and back. It has no computing, batching or payload.

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| one echo, and one sync, during `deployed-churn` | 1.9, 0.6 | 12 to 14, 8 to 10 | 28, 21 to 22 |
| the limit, on nearly idle machines | 9 | 54 | 74 |
| the limit, during `deployed-churn` | 16, 19 | 66, 60 | 128, 113 |
| measured | 36, 39 | 114, 102 | 231, 223 |

So it is **about twice the limit under its own load, and two to four times that of idle machines**. The limit's tail rests on few stalls, and adds an echo to a sync that may have met the same one, so it is rough and errs high.

## Phases

Times are in ms, for half, 90% and the last of the members.

| phase | first run | second run | limit |
| --- | --- | --- | --- |
| start, until a first view | 180, 190, 190 | 230, 240, 240 | not counted |
| the coordinator is killed, until a view | 89, 97, 188 | 174, 189, 194 | about 20: two rounds to a majority, and a sync at everyone |
| a member is killed | 36, 41, 140 | 33, 43, 55 | the same |
| it returns with an empty disk, until it can send | 1,896 | 2,668 | not counted: it fetches 128 MiB |
| a site loses power, until a view | 275, 276, 277 | | 200, the timeout. The cut itself took up to 200 to apply |
| its 13 members return, until a view has each | 3,200, 5,100, 5,400 | | not counted. They joined in 13 views, one at a time |

## Computing, sending, disk and waiting

These are shares of all 160 cores, in `deployed-churn`.

| the servers' main threads | their disk threads | the tunnels and the kernel's workers | waiting for a disk | taken by the host | idle |
| --- | --- | --- | --- | --- | --- |
| 6% | 3% | 9% | 5% | 6 to 7% | 70% |

**The machines mostly wait, and for the slowest of them.** The busiest thread, which I take for the root's, runs for 63% of the time. A quarter of the load leaves the median as it was.
In the limit, three machines were the slowest for 43% and 58% of the moments, and they lost 13 to 46% of their time to their hosts, against 4% for the median machine. In both runs the slowest sends of all were those under way when the coordinator was killed.

**What stands in the way** is that a stable send needs all 40. Even to committed the median is 24 ms, though, against a few for a majority's echo and sync. So most of a typical send is the waves' own waiting, which grows with a round. That was not traced here. [The entry for one machine](2027-01-10-where-the-time-goes.md) has the steps.

The cluster cost 36 core-hours.
