# Hubs and rows

**The problem.** At 20cf238 a large view moved in waves down a tree, or in rounds over a grid, and the oldest member chose between them. Every wave waited for every member. So one member that paused for 120 ms each second gave a p99.9 of 137 ms to stable, and of 122 ms even to
*delivery* elsewhere. A committed stage would have gained little on top of that, since a majority could not hear of a chunk while its wave was stuck.

[A bare prototype](../bench/yardsticks/spread/RESULTS.md) had already compared the designs without waves: rows and columns, a row of hubs, trees with a second route, and rotating relays. Rows and columns with one repair won, and hubs came second. We built those two in the product.

## The options

All figures are for `hot-churn`'s load without its faults, on one 32-core machine: p50 / p99 / p99.9 to stable in ms, and cores. The limits are about 5.5 ms at p99 and 13 cores.

| | commit | stable | cores |
| --- | --- | --- | --- |
| The tree | 20cf238 | 2.1 / 3.6 / 5.3 | 8.7 |
| Rows only, woken by every frame | 6ee2246 | not comparable, on a slow host | 24.1, against 16.3 with [naps](2027-01-05-naps.md) on that host |
| Rows only, with naps | 4fdc98a | 4.4 / 5.8 / 6.8 | 14.9 |
| Hubs, every member on a tick (a busy machine) | 5b71669 | from 5.2 / 7.0 / 7.9 to 2.3 / 3.6 / 4.2, by the tick | from 9.6 to 18.9 |
| Hubs, with the others clocked by answers; a tick of 0.75 round trips | d558604 | 2.8 / 6.4 / 11.5 | 13.4 |
| The same, 0.85 | d558604 | 3.0 / 4.6 / 6.1 | 12.1 |
| The same, 0.9 | d558604 | 3.5 / 5.0 / 6.5 | 10.9 |

Rows alone missed both limits, and doubled `fleet-peak`'s p99 (262 ms against 126, on a slow host). The prototype takes 7.8 cores for the same frames, so what we pay on top is mostly the cost of each frame in the runtime and the protocol.

On 40 one-core machines it was the other way round. These are two short rounds at cc5d4ae, in ms; [machines.md](../docs/machines.md) has the whole runs.

| | committed, p99 | committed, p99.9 | stable, p50 |
| --- | --- | --- | --- |
| Rows | 19 to 28 | 28, 85 | 20 to 24 |
| Hubs | 41 | 56, 55 | 30 |
| The old tree and grid | | | 10 to 11 |

## The choice

**Both stay, as one mechanism.** They differ only in which row a chunk crosses, so the second costs one `if` in `Grid::usual_source`. Each sender chooses for its own stream, and nobody has to agree. That replaced the planner, its scales, the detour, the deals of new places, and the shape in each decision.
A sender leaves the hubs when its stream stalls, since a paused hub stands between it and a majority, and when frames are full enough to be worth their writes. Small machines meet the second condition by themselves within a second.

One tick of seven eighths of a round trip serves both. It lies between the two best rows above.

**What it cost.** With no faults the median is half as long again as the tree's, and CPU is a third more. On 40 machines the median to stable has doubled. An old story demanded that a busy view of 14 be stable within 8 hops of a view change; it now takes 8 on the rows and 10.5 by the hubs.

## What we guessed wrong

- **That the prototype's figures would carry over.** It suggested rows alone at 1.2 times the floor's CPU. We got 2.3 times.
- **That the fleet had not suffered.** On a loaded machine `fleet-peak` looked no worse than before, at 30 cores for both. Timed in turn on a quiet one at a078e93, it takes 30.6 cores against 27.5, and its p99 is 65 ms against 18. [Waves](2027-01-05-waves.md) were the answer to that.
- **That everyone should tick.** A member that relays nothing gains nothing by it, and its tick is paid twice on the way to stable. Clocking those by answers, as small views always were, is what brought hubs under both limits.
- **That a sender's patience could be learnt from its own waits.** It was four times the usual wait for stability. Each stall then taught it to wait longer, so pausing the hubs in turn delayed commits by 44, 59, 76, 101 and then over 130 ms in the simulator.
  It is now seven median round trips, which a stall does not move. Safe delivery takes two trips to become stable, so "everyone holds more" also counts as progress. That nearly halved the alarms on 40 machines.
- **That a stall could raise the alarm at once**, and save a state. The alarm's frames made every relay busy, so they began to tick, and the commit came later than without it.

Not built: ticks aligned in phase between members, which needs a shared clock or a leader, and a grid that knows of sites.
