# What durability adds to a claim, and what a large hash adds to `HSET`

## The problem

At 10,000 claims a second a durable group's median was 1.5 ms above that of a group in memory, and the limit is 1. [The last attempt](2027-01-08-a-faster-group.md) suspected the pool of threads.

## What is in series

**A write waits for one sync of its own,** since the three members sync side by side. None is needless. An append takes 0.28 ms, which is the disk's floor, and its two wake-ups take 0.05 ms each in this virtual machine.
But at this rate every connection is always busy. A request waits for its connection's last batch, and its batch waits for the last wave. So it pays for about three rounds: 0.29 ms more in the append added 0.94 to the median.
Three times 0.38 is already over the limit.

## What was tried

[The patch](2027-01-08-one-sync-in-series-knobs.patch) has every variant. These are three runs of 2 s on a quiet 32-core machine, without link-time optimisation. The host kept them waiting for 0.1 to 2.4 s in all.

| | p50, ms | the servers' cores |
| --- | --- | --- |
| In memory | 1.09, 1.12, 1.23 | 2.2 |
| **Durable, as it is** | 2.78, 2.90, 2.72 | 2.0 |
| with its files in memory | 1.92, 1.70, 1.96 | 2.3 |
| One thread is kept for appends | 2.59, 2.80, 2.71 | 2.0 |
| with its files in memory | 1.93, 1.93, 1.85 | 2.3 |
| That thread and the runtime both spin, so there is no wake-up | 2.25, 2.30, 2.28 | 4.4 |
| The runtime's own thread syncs | 3.56, 3.13, 3.29 | 1.7 |
| A wave does not wait for the last one's answers | 2.17, 2.28, 2.30 | 2.7 |
| with the kept thread | 2.19, 2.33, 2.32 | 2.7 |
| which also spins for 0.1 ms | 2.23, 2.36, 2.18 | 3.2 |
| in memory | 1.06, 1.06, 1.16 | 2.3 |

The guess about the pool was wrong: a kept thread wakes no sooner.

## None was kept

Overlapping waves gain 0.55 ms, and would leave durability at 1.1 ms, which still misses. They cost a third more CPU and nearly twice the syncs, on a fleet that is short of CPU.
They would need a bound, and a root that is never fully answered is a state that the seeds have met only on long paths. Tidewell's average group takes 530 requests a second, where rounds seldom meet.
The larger gain, by arithmetic, is to let a connection have several batches under way.

## As released

A full release build of 5765c8c0, in three runs. The host was less quiet, and kept each waiting for 11 to 17 s. The second was plainly disturbed.

| ms | in memory | durable |
| --- | --- | --- |
| p50 at 1,000 a second | 0.82, 0.70, 0.71 | 1.36, 2.22, 1.25 |
| p50 at 10,000 | 0.96, 1.65, 1.00 | 2.78, 3.17, 2.72 |
| p99 at 200,000 | | 15.4, 51.0, 12.6 |

**So the limit is missed: durability adds 1.5 to 1.8 ms at 10,000 a second.** At 1,000 it adds 0.54 in the two undisturbed runs, which is little more than one append.

## One field of a large hash

These are ns of the server's main thread for an `HSET`, from `redis-benchmark -c 8 -P 64`, with a group of one that is not durable. The small hash has 1,000 fields and the large one a million.
The first two rows are four alternate runs on two cores. The rest are from the three runs above, so only compare rows within each part.

| | the cache | Redis 7 |
| --- | --- | --- |
| one field of the small hash | 604 to 606 | 346 to 348 |
| one field of the large hash | 634 to 642 | 344 to 346 |
| any field of the small hash | 1,274, 2,738, 1,531 | 851, 1,263, 736 |
| any of 1,000 fields of the large hash | 1,945, 3,853, 2,330 | 777, 1,833, 951 |
| any field of the large hash | 2,480, 4,368, 2,391 | 1,442, 2,437, 1,429 |

The deeper tree costs 5%. Scattered fields take the same steps, and cost 1.6 to 1.9 times as much as in the small hash. Redis's cost 1.7 to 1.9 times.
So the rest is waiting for memory, by elimination: I read no hardware counters. The tree feels it sooner than Redis's table, since each field brings its nodes into the cache too. Prefetching fields, as is done for keys, was not tried.
