# Where the main job's time goes

This is `deployed-churn` at full size: 40 durable servers with TLS and 128 MiB of state, 80,000 sends a second for 75 s, and two kills and returns. The servers share 24 virtual cores (AMD EPYC with AVX2), and the network's emulator has 8 more.
The build is d0918d9b with [traces and knobs](patches/where-the-time-goes-knobs.patch) and without link-time optimisation. Every server notes its steps on the machine's one clock, and one send in 16 is followed. Tracing adds about 0.3 ms to the median.
[A later entry](2027-01-10-the-calm-figure.md) has newer figures. To repeat it, apply [the traces alone](patches/where-the-time-goes.patch) to today's code, build the lab, and run `./where.py 'deployed-churn FULL TABLE' 'deployed-churn S=15 PERF'`. Times are in ms.

## Beside the limit

| | measured | limit | ratio |
| --- | --- | --- | --- |
| median to stable | 12.9 | 3.7 | 3.5 |
| p99 | 20.5 | 5.2 | 3.9 |
| p99.9 | 34.3 | 5.9 | 5.8 |
| cores | 16.1 | 6.5 | 2.5 |

The host withheld 44 CPU-seconds from that run. On calm ones of 9 s with no faults, the three times are 12.6, 18 and 21 to 28.

The limit is four crossings and the slowest of 40 syncs, with no computing and no batching. To the root and back to the sender are 0.37 each on average, and to and from the furthest member 0.55 each.
The slowest of 40 syncs of the simulated disk takes 1.8 at the median, 3.4 at p99 and 4.0 at p99.9. With no root the limit would be 0.7 less, and each sender would write 39 copies.
The limit for cores is what [the bare program](2027-01-10-the-deployed-figures.md#the-yardsticks) took on another host.

## A send

Each cell is the mean time since the send was due. Three figures are when half, 90% and the last of the members had finished. Typical sends are those from p45 to p55. Sends within 0.2 s of a change of view are left out.

| phase | ends when | typical | slowest 1% |
| --- | --- | --- | --- |
| wait for the wave | the library has the send | 0.2 | 0.4 |
| | it leaves with an answer | 1.5 | 2.9 |
| | the root has it | 2.3 | 4.4 |
| | its wave begins | 3.4 | 6.3 |
| fan-out | members have the wave | 5.2, 5.8, 6.3 | 9.0, 10.6, 12.4 |
| sync | they know it to be on disk | 6.7, 7.7, 8.7 | 11.1, 13.3, 16.9 |
| answers | the root has heard that they delivered it | 7.6, 8.9, 9.7 | 12.5, 15.0, 18.3 |
| word of stability | the next wave begins | 11.1 | 20.2 |
| | members have that | 12.8, 13.5, 14.0 | 22.8, 24.4, 25.8 |
| | the sender is told | 12.7 | 23.2 |

A wave begins every 2.55 ms. So a typical send spends **3.6 waiting for an answer or a wave to ride on, 3.5 in two fan-outs**, 1.7 in two ways up, 1.6 in the median sync, and 2.2 waiting for the members that are slower than the median. The long tail, from 90% to the last, is 0.9 of that.
The earlier guess was that the slowest sync is the largest part. With the median one it is, at 3.8, but only just.

## A change of view

Times are since the first member wedged, for half, 90% and the last of the members.

| ends when | the coordinator is killed | it returns | a member is killed | it returns |
| --- | --- | --- | --- | --- |
| wedged | 0.9, 1.7, 2.5 | 0.9, 1.4, 5.5 | 1.0, 1.5, 4.9 | 1.3, 2.2, 2.3 |
| has the proposal | 6.3, 7.5, 8.1 | 8.5, 8.9, 9.4 | 7.8, 10.7, 10.9 | 5.6, 6.0, 6.4 |
| has installed the view | 12, 13, 14 | 12, 13, 17 | 12, 12, 13 | 9, 10, 15 |
| has synced it | 14, 15, 16 | 14, 15, 19 | 13, 14, 16 | 11, 12, 17 |
| its gate opens | 28, 30, 34 | 28, 30, 31 | 24, 25, 26 | 26, 27, 28 |
| its first send is stable | 40, 41, 42 | 37, 38, 40 | 34, 34, 35 | 33, 34, 35 |

The flush is a third of it. The largest part is the gate, which waits until a chunk of its member is committed, and that chunk travels with the backlog.

## Computing, sending, disk and waiting

These are shares of wall time, from the kernel's count for each thread and 6 s of samples, in a run with no faults.

| thread | computing | sending, with interrupts | receiving | waking, sleeping and timers | calls on files | waiting for a core | asleep |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the root's | 64% | 9% | 8% | 3% | | 5% | 9% |
| a relay's, of 6 | 26% | 5% | 2% | 4% | | 14% | 48% |
| a leaf's, of 33 | 17% | 2% | 1% | 3% | | 15% | 61% |
| a server's disk threads, together | 4% | | | 3% | 5% | 10% | |

A server has a commit under way for half of the time. A thread that is asleep waits for that, for the next wave, or for its next send.
The profile is flat. Copying takes 0.75 cores in all, the allocator 0.75, the cipher 0.3 and checksums 0.25, and no function of ours takes 0.15. A leaf wakes 1,900 times a second, and runs for 0.13 ms each time.

## Why the last were last

This compares the member whose answer came last with the median member, for the same wave.

| step | typical: median member | the last | its largest loss is here | slowest 1%: median member | the last | its largest loss is here |
| --- | --- | --- | --- | --- | --- | --- |
| the wave comes down | 1.8 | 2.4 | 28% | 2.7 | 5.1 | 41% |
| until its write begins | 0.2 | 0.3 | 2% | 0.2 | 0.8 | 4% |
| the disk | 1.2 | 2.1 | 40% | 1.4 | 2.4 | 22% |
| until the node hears of that | 0.1 | 0.6 | 23% | 0.2 | 2.1 | 23% |
| delivery | 0.1 | 0.1 | 1% | 0.1 | 0.0 | 1% |
| the answer goes up | 0.8 | 1.0 | 5% | 1.1 | 1.8 | 9% |

No member is the slow one: none was last for more than 7% of the sends. Relays were last for 10%, and are 15% of the members. Those that were writing a checkpoint were last for 25%, and are 23%.
For a typical send it is the luck of 40 disks, and otherwise a wait for a core: each wave wakes 40 servers at once, on 24 cores. For the slowest 1% it is mostly the wait for a core, and every step is slower for all.

## What the table chose

These are runs of 9 s with no faults and a fixed beat of 2.4 ms, in one sitting, in one order and then in the reverse. Each row adds to the one above, except as it says.

| | median | cores | |
| --- | --- | --- | --- |
| before | 12.7, 12.8 | 16.5, 16.6 | |
| a short poll after a sync, in place of a full one | 12.9, 12.8 | 16.9, 16.8 | dropped |
| no poll for a send that will ride on the next answer | 12.9, 12.7 | 16.9, 16.5 | dropped |
| the root writes to other zones first | 12.8, 12.7 | 16.5, 16.5 | dropped |
| **the ring is drained in slices of 240 KiB, not 128** | 12.8, 12.8 | 15.9, 15.9 | taken |
| checkpoints in slices of 256 KiB | 12.9, 12.8 | 16.2, 15.9 | dropped |
| **the busiest senders are told at once what is stable** | 12.0 | 15.8 | taken |
| the same for more senders | 12.0 | 16.3 | dropped |

I had expected 0.1 and 0.3 cores of the first two, and 0.35 ms of the third. **Code that a thread runs once it is awake hardly counts, and wake-ups do.**
The senders that are told are the √n with the most on its way. In that form, with the beat free, the median was 12.5 and 12.0 against 13.1. It does nothing for the tail, and little for even traffic.

| Single runs, with the beat free | median | cores |
| --- | --- | --- |
| control, at 400 waves a second | 12.7 | 16.5 |
| a beat of 1.5 ms | 11.4 | 17.9 |
| a wave waits up to 0.7 ms for the word that it would carry | 13.8 | 15.3 |
| three writers | 13.1 | 16.8 |
| short time slices for the protocol's thread, which is the application's | 12.8 | 16.3 |
| logs three times as long, which lengthens every restart | 12.3 | 15.9 |

Slices of 496 KiB took 16.1 cores against 16.2 and 16.7. **Gates that ask everyone after 2 ms** opened at 13 to 20 ms in place of 19 to 29, and the first sends were stable at 25 to 35 in place of 27 to 38.
That is one run of four views each, and 3,000 messages for a view, so it is only a knob. It is the first thing to try for the goal of 15.

## After those changes

[The manual](../docs/performance.md#as-deployed) has the judged runs, of b28f52f9 with link-time optimisation, in which the host withheld 1 to 8 s. The median meets its limit by 0.02 to 0.14 ms, which another host may not. The README's plot is the second run of each release.

**The table's repeat at full size was lost to a starved host**, which withheld 1,697 CPU-seconds. The median was 5 s, the group fell a minute behind, and the lab exited with 1. I did not keep its report, so I do not know which check failed. Nobody was evicted.
A second try, with 626 s withheld, passed every check with a median of 24 and a p99.9 of 1,245. Its typical send had its wave begin at 6.8, was received at 10, 12 and 14, synced at 13, 15 and 18, and heard of at 14, 17 and 20.
So the only calm figures after the changes are these, from the run of 9 s in the row that tells the busiest senders, beside the first row's.

| typical send | before | after |
| --- | --- | --- |
| its wave begins | 3.3 | 3.0 |
| members have the wave | 5.1, 5.6, 5.9 | 4.7, 5.2, 5.5 |
| they know it to be on disk | 6.7, 7.6, 8.8 | 6.2, 7.2, 9.0 |
| the root has heard | 7.5, 8.7, 9.7 | 7.1, 8.2, 9.6 |
| members have the next wave | 12.6, 13.2, 13.5 | 12.5, 13.0, 13.4 |
| the sender is told | 12.5 | 11.9 |

The same starved sitting had the other judges, once each. None broke a promise or evicted a healthy member.

| | withheld, s | |
| --- | --- | --- |
| `flush-crash`, `partitions`, `reboots`, `stale-majority`, `slow-member`, `dead-paths` | 4 to 368 | hold |
| `hot-churn`, `hot-400k`, `fleet-peak` | 748 to 920 | p99.9 of 121, 3,015 and 2,687. The first and last are within the limits of `works` |
| `hiccups`, `hot-silent` | 726, 1,401 | p99.9 of 414 and 565 |
| `patient`, `small-hiccups` | 15, 74 | p99.9 to committed of 33 and 20, against 10 |

`hot-impatient`, `fleet-quarter` and `fleet-idle` were not run. On the calm host `deployed-power` stalled for 223, where earlier runs had 161 and 353.

## Perfect links have become slower

| `hot-churn` in 26 s | p99 | p99.9 |
| --- | --- | --- |
| 0.3.0 | 3.9, 3.5, 3.6 | 5.8, 5.2, 5.4 |
| before | 4.7, 4.5, 4.8 | 8.0, 10.4, 8.6 |
| **a large view on quick paths overlaps no waves** | 4.0, 4.4 | 6.7, 7.2 |

The time to committed had hardly moved. A wave that went without the last answer lacked the outcome, which then waited for another. That mends about half. Each change of view still costs about 3 ms more than in 0.3.0.

**`hiccups` is not mended.** Its p99.9 to committed is 18 to 24 in eleven runs, against 12 to 13 in four. With only the root pausing it is 17 against 13, and with only others 6 against 5. Senders first turn to another root after 6 ms in both releases.
It is none of these, each of which I turned off: overlapping waves, the credit for a root on its beat, promises of waves, the rule for starved members, and Reno. A bisection is what is left.

## What breaks first

These are single runs of 6 to 12 s with no faults, on calm hosts.

| sends a second | p50, p99.9 | when half, 90% and the last had synced | cores |
| --- | --- | --- | --- |
| 80,000 | 12.7, 21 | 6.6, 7.6, 8.8 | 16.5 |
| 120,000 | 18, 44 | 7.7, 15, 47 | 17.9 |
| 140,000, with the old slices | 23, 573 | 11, 56, 91 | 18.4 |
| 160,000 | 40, 1,180 | | 19.3 |
| 220,000, of which it carried 199,000 | 319, 8,974 | | 21.1 |

**The disks go first**, while the fan-out still takes under 3 ms. At 120,000 the ring and the log take 55 of a disk's 125 MB/s, and a checkpoint about 50 more, so that is the likely cause. A minority of such disks is hidden by delivery on commit.
These runs are short, so the long tails may include the start's first checkpoints. Nobody was evicted at any rate.

## What stands in the way

- **The median** is 2.7 times the limit. Three waits for a wave and two fan-outs are over half of it. Each millisecond off the beat buys 1.5 ms, and costs 1.7 cores.
- **The cores.** A leaf wakes 1,900 times a second, about half of them for the lab's own sends, and no function of ours has 1%. The 0.7 that is missing can be had from longer logs or a slower beat, and each costs users more than it saves.
- **The goal of 15.** In the judged runs a second with no fault has a p99.9 of 15 to 16 already, so even free changes of view would miss it. The slowest sends wait for a core, since 40 servers wake together on 24. The four views add the rest.
