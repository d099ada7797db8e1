# Direct sends up to nine members, and above that one tree clocked by waves

**The problem.** In [the baseline](baseline.md) every member wrote to every other. For 40 members at 80,000 msg/s that
filled the machine, with a median three times the floor's.

All figures are single runs of 2 to 5 s with `hot-churn`'s skew and sizes, every answer checked, on 32-vCPU virtual
machines whose hosts were shared. Repeats moved p50 by up to 25% and p99.9 by up to 2x, so only large differences mean
anything. Each table is from one sitting. Latencies are in ms, from scheduled send to stable.

## Who carries the bytes

Commit `b22ce18` has all three shapes in one mechanism (set `ROOTS`, `FAN_OUT` and `DIRECT` in `spread.rs`); `43b3133`
removed the hubs.

| 40 members, 80,000 msg/s | p50 | p99 | p99.9 | cores | flat out, msg/s |
| --- | --- | --- | --- | --- | --- |
| the floor, `tree:6@250n` | 2.1 | 3.0 | 4.5 | 6.9 | |
| direct | 6.8 | 17.7 | 21.8 | 30.7 | 1.79 M |
| 6 hubs in a mesh, each with leaves | 2.4 | 4.1 | 9.6 | 14.8 | |
| 8 hubs | 2.0 | 3.6 | 13.7 | 17.2 | 1.27 M |
| 10 hubs | 2.3 | 6.8 | 11.9 | 18.0 | |
| tree, fan-out 2 | 4.8 | 7.5 | 9.7 | 7.3 | |
| tree, 3 | 3.2 | 4.8 | 6.2 | 8.1 | 1.44 M |
| tree, 4 | 3.0 | 5.7 | 8.0 | 8.5 | 1.30 M |
| **tree, 6** | 2.6 | 4.4 | 6.3 | 9.1 | 1.20 M |
| tree, 12 | 2.2 | 3.3 | 4.2 | 8.7 | |

Hubs save two hops of eight and pay with twice the CPU. Fan-out 12 looked best here and worst in the next sitting (3.5 /
7.4 / 8.8 against 2.8 / 5.4 / 6.8 for 6), and flat out it made only 0.71 M.

| p50 / p99, cores | direct | tree |
| --- | --- | --- |
| 3 members, 80,000 msg/s | 0.28 / 0.58, 2.3 | 0.40 / 0.71, 1.9 |
| 5 members, 80,000 | 0.31 / 0.66, 4.1 | 0.48 / 0.78, 2.7 |
| 9 members, 80,000 | 0.48 / 1.26, 7.8 | 0.75 / 1.31, 3.8 |
| 5 members, 2,000 | 0.28 / 0.64, 0.6 | 0.43 / 0.90, 0.8 |
| 9 members, 2,000 | 0.42 / 0.99, 1.1 | 0.69 / 1.38, 1.4 |
| 3 members, flat out | 5.3 M | 3.9 M |

**Chosen: both, by size.** One way would have been tidier, but 135 of Tidewell's 150 groups are small, and there direct
sends have half the hops and, at their rates, cost less. The two share everything but their clocks.

**Width follows weight.** No fan-out wins everywhere: light waves want few hops, and heavy ones want the copying shared
out. So the root chooses. At first it went by the bytes in a wave (`3c3f814`), which was a mistake: a narrow tree has
slower and so fuller waves, and on 40 machines one hiccup narrowed it for good. And every view began wide, which swamped a
slow root for a second (p99 344 ms, against 170 with that and a slow fetch mended). It now goes by bytes a second and the round trip,
and a view keeps the last one's width (`c4739fa`). **I chose those thresholds without trying them on small machines, and
they look wrong:** on the next set of 40, the median rose from 15 and 17 ms to 25 and 22.
In the end no width suited every set, and [a grid](grid.md) replaced the narrow trees.

**What a relay's death or pause costs.** A death costs nothing extra, since stability needs every member anyway and the
flush repairs the rest. A relay that is paused also stops *deliveries* below it, until the root deals a new layout
25 ms later. [small-machines.md](small-machines.md) has why the root can do that at all.

## When to write

Waves go as fast as their answers come back. That is right for one hot group and wasteful for a fleet, where 15 large
groups would each spin at full speed carrying a message or two. So a thin wave waits for company.

| how long it may wait | 40 members, 8,000 msg/s: p50 / p99, cores | `fleet-peak`: p99, cores |
| --- | --- | --- |
| 1 round trip | 1.6 / 2.3, 7.2 | 17, 29.0 |
| 4 round trips | 2.4 / 3.9, 4.5 | 35, 28.1 (noisy host, and being profiled) |
| 8 round trips | 5.8 / 11.9, 2.9 | 26, 28.0 (likewise) |
| a fixed 4, 8 and 16 ms | | 21, 28.3; 17, 26.9; 24, 25.9 |

**Chosen: three round trips, at most 6 ms** (`249f74f`). It is a compromise, not a measured optimum. The fleet's figures
mostly show that this knob cannot fix the fleet: see below. A fixed batching interval is in [batching.md](batching.md).

## What failed, and wrong guesses

- **I expected a hop to take 35 µs. It takes about 90**, for the floor too, most of it waking an idle virtual core. So
  waves come round in 0.9 ms, not 0.3, and the median only matches the floor's.
- **Two waves in flight** took the median from 2.8 to 2.5 ms, did nothing for the tail, and cost 2.6 more cores. Not kept,
  and not committed: it was one comparison in `start_wave`.
- **The first waves were answered before the application had run**, so each acknowledgement waited for the next wave.
- **An allocation for each chunk** was a sixth of a member's CPU, nearly all cache misses. Small chunks now share
  recycled blocks, and the history for learners is kept only while one is asking around.
- **Smaller is faster flat out.** With 2 MiB in flight and 2 MiB queued, three members made 3.4 to 5.3 M msg/s over
  several sittings; with 512 KiB of each, 5.2 to 6.6 M. The cost: one sender gets at most 512 KiB for each round trip.
- **Reno in place of the system's BBR** gained about a tenth flat out and nothing in `hot-churn`. Not worth overruling the
  operator. **Fat LTO** gained about 3% for three times the build. Neither was kept.
- **`fleet-peak`'s CPU was not solved.** It stays at 26 to 29 cores whatever the waves do, and the limit is about 20. Its
  135 small groups seldom have two messages to batch, so each message wakes every member, and among 600 processes each
  wake-up finds its caches cold. The profile is flat: half kernel, and no function of ours above 2%. Putting the
  groups of 5 and 9 on trees too made no difference (27.8 cores). [A second attempt](fleet-cpu.md) gained a little.
