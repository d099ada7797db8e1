# Where the main job's time goes

This is `deployed-churn` at full size: 40 durable servers with TLS and 128 MiB of state, 80,000 sends a second for 75 s, and two kills and returns. The servers share 24 virtual cores (AMD EPYC with AVX2), and the network's emulator has 8 more.
The build is d0918d9b with [traces](patches/where-the-time-goes.patch) and without link-time optimisation. Every server notes its steps on the machine's one clock, and one send in 16 is followed. Tracing adds about 0.3 ms to the median.
To repeat it, apply the patch, build the lab, and run `./where.py 'deployed-churn FULL TABLE' 'deployed-churn S=15 PERF'`. Times are in ms.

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
