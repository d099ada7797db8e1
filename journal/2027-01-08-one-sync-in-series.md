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

