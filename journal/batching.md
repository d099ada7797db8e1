# Clock batches by acknowledgements, not by a fixed interval

**The problem.** Cost follows writes and wake-ups, so messages must share them. One default has to serve a group of 3 and
one of 40, busy or quiet, with cores to spare or without.

**Options.**

- *Acknowledgements* (79da6d2). Send the next batch when the last has been answered. In a tree, that is a wave.
- *A fixed interval* (00906a3, removed in b991eba). A member writes its news at most once in each interval, each way, and at
  once if it has been quiet for that long. Set `BATCH_MICROS` in the environment. It uses a `timerfd`, since tokio's timer is
  up to 2 ms late.
- *A fixed interval at the root* (the same commit, with `BATCH_AT_ROOT=1`). The tree keeps its waves, but they start by the clock.

**Measured** with no faults on a shared and noisy machine, on 16 cores unless it says otherwise. Each cell has three runs of 2 to 3 s
with fresh seeds, taken in turn. Times are in ms, to stable. No promise was broken.

| load | clock | p50 | p99 | p99.9 | cores |
| --- | --- | --- | --- | --- | --- |
| 3 members, 80,000 msg/s | acknowledgements | 0.30 / 0.28 / 0.30 | 0.77 / 0.83 / 0.73 | 1.9 / 2.0 / 1.8 | 2.2 / 2.2 / 2.2 |
| | 0.25 ms | 0.61 / 0.89 / 0.58 | 0.94 / 5.8 / 2.8 | 1.1 / 8.5 / 6.1 | 2.1 / 1.2 / 1.9 |
| | 1 ms | 1.4 / 1.4 / 1.5 | 2.2 / 2.2 / 2.4 | 2.4 / 2.5 / 3.4 | 1.6 / 1.6 / 1.6 |
| | 4 ms | 5.1 / 5.0 / 5.3 | 7.7 / 12 / 8.2 | 8.1 / 18 / 9.2 | 1.5 / 1.4 / 1.4 |
| 3 members, 2,000 msg/s | acknowledgements | 0.18 / 0.19 / 0.18 | 3.2 / 0.42 / 0.51 | 5.3 / 4.2 / 2.3 | 0.26 / 0.35 / 0.32 |
| | 1 ms | 1.5 / 1.3 / 1.3 | 6.9 / 4.5 / 2.2 | 11 / 7.0 / 2.3 | 0.33 / 0.30 / 0.31 |
| 40 members, 80,000 msg/s | acknowledgements | 3.3 / 2.5 / 2.4 | 6.5 / 4.0 / 4.3 | 8.0 / 5.3 / 5.5 | 7.3 / 8.3 / 8.2 |
| | 0.25 ms | 5.2 / 5.6 / 5.6 | 30 / 26 / 22 | 42 / 42 / 44 | 12 / 13 / 12 |
| | 1 ms | 6.9 / 6.4 / 6.4 | 17 / 9.2 / 9.1 | 28 / 16 / 13 | 10 / 9.8 / 9.5 |
| | 4 ms | 17 / 16 / 16 | 26 / 23 / 24 | 28 / 26 / 26 | 5.9 / 6.0 / 5.9 |
| | 1 ms at the root | 2.8 / 2.7 / 2.8 | 11 / 4.9 / 4.8 | 31 / 7.2 / 5.4 | 7.8 / 7.3 / 8.2 |
| the same on 4 cores | acknowledgements | 4.5 / 22 / 28 | 8.1 / 50 / 99 | 9.5 / 56 / 123 | 3.5 / 3.1 / 3.2 |
| | 0.25 ms | 31 / 365 / 549 | 93 / 1,606 / 2,589 | 166 / 1,704 / ∞ | 4.0 / 4.0 / 4.0 |
| | 1 ms | 43 / 24 / 28 | 98 / 79 / 205 | 114 / 102 / 248 | 4.0 / 4.0 / 3.9 |
| | 4 ms | 24 / 25 / 20 | 38 / 51 / 50 | 47 / 63 / 59 | 3.8 / 3.7 / 3.6 |
| | 1 ms at the root | 28 / 21 / 21 | 98 / 42 / 119 | 124 / 51 / 150 | 3.8 / 3.7 / 3.8 |
| again, on 4 other cores | acknowledgements | 4.6 / 7.1 / 9.3 | 78 / 11 / 31 | 95 / 13 / 44 | 3.3 / 3.6 / 3.5 |
| | 4 ms | 18 / 21 / 21 | 26 / 31 / 31 | 28 / 35 / 35 | 3.3 / 3.7 / 3.6 |
| | 1 ms at the root | 6.9 / 11 / 7.7 | 17 / 28 / 17 | 30 / 38 / 22 | 3.6 / 3.7 / 3.4 |
| a quarter of the fleet, 20,000 msg/s | acknowledgements | 4.1 / 4.2 / 0.90 | 19 / 23 / 9.3 | 26 / 40 / 25 | 6.6 / 6.7 / 7.7 |
| | 1 ms | 8.1 / 8.5 / 2.6 | 39 / 45 / 18 | 51 / 60 / 38 | 7.0 / 7.1 / 12 |
| | 4 ms | 11 / 8.3 / 8.6 | 33 / 27 / 27 | 38 / 40 / 30 | 7.1 / 8.6 / 8.6 |

The whole fleet was tried too, but other work left it only 7 to 15 cores. All three clocks were swamped (p99 from 0.4 s up, and
lost sends at 1 ms), so those runs decide nothing.

**Chosen: acknowledgements.** No interval serves everywhere. The one that suits three members, 0.25 ms, collapses with 40 on four
cores. The one that is steady there, 4 ms, makes a group of three 17 times slower at the median. In a tree of two levels the
interval is paid at each of up to eight hops, and members whose clocks are out of step wake each other more often than a wave does.

**What that costs.** A busy group of three takes 2.2 cores where 1 ms takes 1.6, since it goes round as fast as it can. And on four
cores the tail was not reliably better than at 4 ms: its p99 ranged from 8 to 99 ms over six runs, against 26 to 51.

**Closer than expected.** A clock at the root alone is about as good as acknowledgements on one machine. So most of the gain is from
the waves, and not from what starts them. It has nothing to offer small groups, and adds a number that must suit the network.

```sh
BATCH_MICROS=1000 bench/compare bench/trial.toml --set duration_s=3 acks=LAB_79da6d2 fixed=LAB_00906a3
# For a group of 3, add: --set fleet.servers=3 --set 'fleet.groups=[{count=1,size=3}]'
```
