# Waves by the hubs

**The problem.** [Hubs and rows](2027-01-05-hubs-and-rows.md) stopped everyone waiting for the slowest member, and cost too much when nothing was wrong. Timed in turn with the old tree, `fleet-peak`'s p99 had gone from 18 ms to 72,
and `hot-churn`'s load took 11.4 cores in place of 8.5. A count of frames by kind showed why. Seven hubs on independent ticks all wrote to each other, so a lightly loaded group of 40 took 13 cores where the tree took 7.
The fleet has 20 large groups and was near the machine's limit already. Once it was over, every chunk was "overdue" after a fixed 25 ms, every sender questioned every member, and that kept it over.

## The options

Figures are p50 / p99 / p99.9 to stable in ms, and cores, on one 32-core machine without faults. Each is one run of 5 to 15 s, on hosts of which some were noisy, so only large differences mean anything.
"Light" is two groups of 40 with 10,000 msg/s between them. The switches are environment variables in the commits named.

| | commit | `hot-churn`'s load | light | `fleet-peak` |
| --- | --- | --- | --- | --- |
| The old tree, in lock-step | 20cf238 | 2.1 / 3.9 / 5.7, 8.5 | 2.4 / 4.9 / 7.2, 7.4 | 6.9 / 18 / 28, 28 |
| Seven hubs on ticks | 3e4560e | 3.2 / 5.0 / 6.8, 11.4 | 2.7 / 3.7 / 5.2, 13.3 | 28 / 72 / 96, 30 |
| One hub, or a few | b79d646 | 7 / 13 / 16, 22 | p50 3.4, 6.3 | no better |
| Waves, with no rest | 636fa24 | 2.2 / 3.2 to 4.3 / 3.9 to 6.0, 11 | 1.6 / 2.5 / 3.3, 14.3 | 16 / 67 / 86, 30.6 |
| Waves, always resting six round trips | 636fa24 | | | 12 / 20 / 25, 27.7 |
| A rest of six that a wave of 640 bytes a member pays off | d6f7d69 | 2.3 / 4.9 / 6.1, 9.1 | p50 10.6, 4.7 (a slow host) | 8.4 / 18 / 25, 29.3 |
| A rest of three, and 640 bytes | d6f7d69 | 2.2 / 3.4 / 4.8, 11.8 | 3.6 / 5.9 / 6.7, 7.7 | 8.4 / 19 / 35, 29.4 |
| A rest of three, and 1,300 bytes | d6f7d69 | 2.7 / 5.1 / 6.3, 8.7 | | 9.1 / 17 / 23, 28.8 |

In the sitting of the last three rows the old tree gave 6.5 / 15 / 24 on 28.8 cores and 6.6 / 18 / 27 on 27.8 for the fleet, and 2.0 / 3.7 / 5.2 on 6.8 for the light load.

## The choice

**The old tree's shape and clock, with a limit on every wait.** One frame each way on each edge is what made the tree cheap, and lock-step was only its way of batching. A parent now waits three round trips for a child, once.
The rows stay for what a tree cannot do: to get past a stalled hub, and to share out the copying. We took a rest of three round trips and 1 KiB, between the last two rows.

A tree's clock needs every stream on the same route, so the route became the view's and not the sender's. Anyone may call for the rows, and the calls travel with the news, so there is still nothing to agree on.

| later question | what was measured | answer |
| --- | --- | --- |
| Should every stalled sender raise its own alarm? | `hiccups` took 14.0 cores and 2,023 alarms that way, and 12.0 and 161 with one alarm for all (6f025bd) | One serves all |
| Who says that traffic is heavy? | Any one member's call turns the whole view, and one that has just been paused measures long round trips | Only the root |
| Where does a view begin? | In the simulator, a silent member of twelve stalled a send for 298 to 302 ms by the hubs, and 293 to 294 on the rows. The story allows 300 | On the rows |
| How long is a stall? | Twelve round trips failed a story of a paused root. With nine, the fleet turned to the rows 25 times a second for nothing, mostly at members that knew nothing of the root's rests | Seven, plus two rests, which the wave announces |

**What it cost.** A lightly loaded large group has a higher median than with either earlier design, since the root rests. A stalled hub puts all 40 senders on the rows, and not only those that it held up.

## What we guessed wrong

- **That fewer hubs would do.** One hub is the cheapest when traffic is light, but it cannot copy 80,000 msg/s forty times.
- **That answers alone would pace the waves.** On an idle machine they come so soon that each wave carries a message or two. The old tree was paced by its slowest member, which was a rest by accident.
- **That the eight failing seeds were the simulator's fault.** They broke `prompt` because a connection was still full, and we had the check wait for it to drain (11b1025). Its reviewer asked what had filled it.
  Every repeated greeting had all unacknowledged chunks sent again. That was mended (2af17bc), and the check is as it was.
- **That one timer would do for all who owe an acknowledgement.** It began again whenever anything became stable, so acknowledgements that were rescued from a paused root put off its eviction by 25 ms. Each member now has its own.

## Timed in full

62c0c97 was timed in turn with the old tree, with faults, on a quiet host. [The manual of the time](2027-01-05-the-first-releases-figures.md) has the figures. Against hubs and rows, `hot-churn`'s median fell from 3.0 ms to 2.3, and its CPU from 11.4 cores to 9.3.
Committed p99.9 rose: from 4.6 ms to 6.1 in `hot-silent`, and from 7 to 10 in `hiccups`. **The short runs above misled us about the fleet.** With its faults, `fleet-peak`'s p99 is 56 to 78 ms on 30 cores, and the old tree's is 15 to 29 on 27 or 28.

## The figures of hubs and rows

These two sittings timed the design that the waves replaced. In them "now" and "the present design" mean hubs and rows, and "the earlier design" means the old tree.

### Against the earlier design

The earlier design (`20cf238`) had no committed stage, and each round of messages waited for every member. It and the present one (`07daafe`) ran in turn,
three times each. Times are in ms, and each cell lists the runs in order. No run broke a promise or evicted a healthy member. Each had
four view changes in `hot-churn` and `hot-silent`, as the faults demand, and none in `hiccups`.

| scenario | figure | earlier | now |
| --- | --- | --- | --- |
| all three | host wait, s | 6.3 / 2.3 / 4.6 | **1,468** / 8.8 / 8.0 |
| `hot-churn` | stable p50 | 2.00 / 1.97 / 1.89 | 3.55 / 2.88 / 3.01 |
| | stable p99 | 3.87 / 4.42 / 3.58 | 36.9 / 4.10 / 4.61 |
| | **stable p99.9** | 5.31 / 10.4 / 5.18 | 162 / 5.63 / 6.40 |
| | committed p99 | | 17.9 / 3.36 / 3.65 |
| | committed p99.9 | | 62.0 / 3.94 / 4.61 |
| | delivery p99.9 | 3.84 / 7.04 / 3.74 | 56.8 / 2.75 / 3.14 |
| | longest stall | 14 / 19 / 14 | 227 / 17 / 18 |
| | **cores** | 8.73 / 8.33 / 8.94 | 10.5 / 11.4 / 11.5 |
| | largest RSS, MiB | 19 / 19 / 19 | 22 / 19 / 19 |
| `hot-silent` | stable p50 | 1.79 / 1.89 / 1.89 | 10.5 / 3.07 / 2.98 |
| | stable p99 | 262 / 258 / 260 | 819 / 4.93 / 4.74 |
| | stable p99.9 | 639 / 631 / 631 | 1,360 / 211 / 209 |
| | committed p99 | | 242 / 3.65 / 3.49 |
| | **committed p99.9** | | 860 / 4.61 / 4.61 |
| | delivery p99.9 | 565 / 557 / 557 | 852 / 3.17 / 3.14 |
| | **longest stall** | 707 / 703 / 703 | 1,557 / 252 / 251 |
| | cores | 8.87 / 8.67 / 8.89 | 10.5 / 11.9 / 11.6 |
| | largest RSS, MiB | 26 / 26 / 26 | 34 / 21 / 21 |
| `hiccups` | stable p50 | 2.14 / 2.08 / 2.14 | 19.5 / 3.55 / 3.26 |
| | stable p99 | 120 / 120 / 120 | 143 / 125 / 124 |
| | stable p99.9 | 137 / 137 / 137 | 250 / 135 / 133 |
| | committed p99 | | 30.7 / 4.86 / 4.48 |
| | **committed p99.9** | | 72.7 / 7.10 / 6.66 |
| | **delivery p99.9** | 125 / 125 / 125 | 57.9 / 6.40 / 6.08 |
| | longest stall | 143 / 143 / 143 | 277 / 140 / 139 |
| | cores | 7.83 / 7.69 / 7.89 | 10.7 / 12.8 / 12.2 |
| | largest RSS, MiB | 19 / 20 / 19 | 21 / 20 / 20 |

In the first run of the present design, the vCPUs waited 1,468 s in 268 s, and the floor's own p99.9 rose from 3 ms to 20 and 24. So the host very likely caused it.
But the earlier design met no such disturbance, and these runs cannot say which design bears one better. A group whose machines stall
[grows more patient](2027-01-05-patience.md), which would explain why a silent member then stalled it for 1.6 s.

### Against the baseline

In the second sitting, [the first working version](baseline.md) (`f56deb8`) and the present one (`358c58f`) played `hot-churn` in turn. The baseline played only the first 38 s,
with one kill and one return, and the present one all 75 s, with two of each. No run broke a promise or evicted a healthy member.

| figure | baseline | now |
| --- | --- | --- |
| stable p50 | 10.6 / 6.08 / 12.5 | 7.23 / 4.67 / 5.18 |
| stable p99 | 30.7 / 30.0 / 110 | 18.2 / 15.6 / 20.5 |
| **stable p99.9** | 114 / 107 / 180 | **24.6 / 24.1 / 35.8** |
| committed p99.9 | | 15.5 / 13.2 / 20.5 |
| delivery p99.9 | 85.0 / 79.9 / 103 | 12.2 / 10.2 / 16.1 |
| longest stall | 138 / 125 / 224 | 29 / 43 / 85 |
| cores | 17.7 / 20.0 / 16.4 | 14.4 / 14.4 / 11.9 |
| largest RSS, MiB | 19 / 20 / 20 | 20 / 19 / 21 |
| host wait, s | 262 / 121 / 367, in 45 s | 1,281 / 257 / 751, in about 320 s with other scenarios |

These three runs were judged by `works`, with no floor. Against the first sitting's floors, each would miss `fast` on p99 and p99.9, and two on CPU. The third also stalled for longer than `fast` allows.
On a quiet host, on another day, the baseline's p99.9 was 97 to 98 ms, on 23 to 24 cores.

### Against the limits

The limits have not been changed to fit the results. A floor is the median of three runs made just before. Times are in ms, RSS is in MiB, and misses are in bold.

| tier, scenario | figure | measured | limit |
| --- | --- | --- | --- |
| `fast`, `hot-churn` | stable p99 | **36.9** / 4.10 / 4.61 | 5.34 / 5.41 / 5.41, 2x the floor |
| | stable p99.9 | **162** / 5.63 / 6.40 | 8.04 / 8.36 / 7.64, 2.5x |
| | cores | 10.5 / 11.4 / 11.5 | 12.9 / 12.9 / 13.1, 2x |
| | longest stall | **227** / 17 / 18 | 50 |
| | kill to new view | **199** / 14 / 16 | 30 |
| | rejoin | 276 / 132 / 133 | 500 |
| `stragglers`, `hot-silent` | longest stall | **1,557** / 252 / 251 | 300 |
| | stable p99.9 | **1,360** / 211 / 209 | 270 |
| | committed p99.9 | **860** / 4.61 / 4.61 | 102 / 15.0 / 17.5, 5x |
| | cores | 10.5 / 11.9 / 11.6 | 13.1 / 12.3 / 12.0, 2x |
| `stragglers`, `hiccups` | stable p99.9 | **250** / 135 / 133 | 150 |
| | committed p99 | 30.7 / 4.86 / 4.48 | 50.3 / 8.21 / 7.82, 3x |
| | committed p99.9 | 72.7 / 7.10 / 6.66 | 118 / 16.7 / 14.5, 5x |
| | delivery p99.9 | 57.9 / 6.40 / 6.08 | 118 / 16.7 / 14.5, 5x |
| | cores | 10.7 / 12.81 / 12.24 | 14.5 / 13.18 / 12.26, 2x |

Those are from the first sitting, in which every other limit of the three scenarios held. `hiccups` passes on CPU by only 3% and 0.2% in the quiet runs.
The rest are from the second sitting, on the busy host. `fleet-peak` and `slow-member` each ran once, and that report was judged by both tiers.

| tier, scenario | figure | measured | limit |
| --- | --- | --- | --- |
| `stragglers`, `patient` | committed p99.9 | **17.9** / 9.34 / **25.1** | 10 |
| `stragglers`, `small-hiccups` | committed p99, p99.9; longest stall | 1.02, 3.17; 227 | 3, 10; 350 |
| `stragglers`, `dead-paths` | view changes; refused; longest stall | 4; 0; 18 | 4; 100; 300 |
| `fast`, `fleet-peak` | stable p99 | **418** | 99.2, 2.5x the floor |
| | stable p99.9 | **688** | 306, 5x |
| | cores | **27.3** | 17.9, 0.75x |
| | longest stall | **1,346** | 100 |
| | rejoin | 2,692 | 3,000 |
| `fast`, `fleet-idle` | cores; median RSS | **1.57**; 7.3 | 1.5; 16 |
| `fast`, `slow-member` | slowest stable send; view changes; rejoin | 467; 4; 1,389 | 1,000; 6; 3,000 |
| `fast`, `burst` | slowest stable send; refused; view changes | 73; 0; 0 | 100; 0; 0 |
| `fast`, `max-3` | msg/s | 2.79 M | at least 1.91 M, 0.35x |
| `fast`, `max-40` | msg/s | 0.91 M | at least 0.11 M, 0.35x |
| `works`, `hot-churn` | stable msg/s; kill to new view | 79,400 each time; 22 / 22 / 29 | at least 70,000; 1,000 |
| `works`, `flush-crash` | fault to new view; longest stall | 276; 282 | 2,000; 1,500 |
| `works`, `partitions` | refused; longest stall; view changes | 0; 279; 6 | 100; 1,000; 10 |
| `works`, `reboots` | refused, as they must be; rejoin | 3,813; 208 | at least 1; 5,000 |
| `works`, `stale-majority` | the audit | passed | |
| `works`, `slow-member` | longest stall; view changes | 380; 4 | 1,000; 8 |
| `works`, `fleet-peak` | stable msg/s; largest RSS | 79,917; 29 | at least 75,000; 104 |

All of `works` holds. Every audit passed, no healthy member was evicted, and the largest RSS was 39 MiB.

- **`fleet-peak` misses four limits, and is worse than it was.** The earlier design missed only on CPU. The two were then timed in turn on a quiet host, for 12 s without faults. The earlier had a p99 of 18 / 29 / 15 ms on 28.2 / 27.5 / 27.0 cores,
  and the present one 92 / 64 / 65 ms on 30.0 / 30.6 / 30.6. The machine has 32, so the extra CPU fills it, and queues follow. Where that CPU goes has not been found.
- **`fleet-idle` misses by 5%.** The earlier design took 1.33 cores on one machine, and 2.1 to 2.5 on another.
- **`patient` missed twice**, and once before with 12.8 ms. The likely cause is the paused member's own sends while it catches up, but that is not proved.
- **`max-3` and `max-40` pass against low floors**, of 5.4 M and 0.31 M msg/s. On a quieter host the floors made 14.5 M and 2.4 M, and the earlier design 6.2 M and 1.45 M.

## On 40 machines

`hot-churn` ran three times at each of two commits, on one set of one-core machines. Times are p50 / p99 / p99.9 in ms.

| commit | stable | committed | the floor's p99 to all, and p99.9 to a majority |
| --- | --- | --- | --- |
| 62c0c97 | 26 / **156** / 352 | 15 / 30 / **133** | 57, 34 |
| | 25 / 94 / 154 | 14 / 28 / 66 | 69, 51 |
| | 29 / 80 / 133 | 17 / 33 / 56 | not read: it had not ended when the records were gathered |
| 6807531 | 30 / 92 / 133 | 18 / 32 / 61 | 93, 45 |
| | 28 / 103 / 160 | 16 / 28 / 58 | 57, 39 |
| | 26 / 90 / 150 | 16 / 27 / 54 | 73, 55 |

That is much as it was with hubs on ticks. The first run missed both limits. A million seeds were running on other machines of the same set meanwhile, but we cannot show that they were the cause.

**The first three runs all broke the lab's `stable-not-early`,** by 104 to 106 ms, and the worst case of each was between the same two machines. We had not set the clocks. `viewsync-lab paths` then measured those two as 113 ms apart, and the lab allows 100.
That clock was set, which left 78 ms between the furthest two, and the check was not changed. The next three runs broke nothing.

## The fleet is not mended

We chose the constants on `fleet-peak` without its faults, and that was a mistake. With them its p99 is 56 to 78 ms, on 30 cores, where the old tree has 15 to 29 ms on 27 to 28. So the waves made `hot-churn` and `hiccups` cheaper, and left the fleet as it was with hubs on ticks.

These are single runs of the scenario's first 25 s, faults included, with the constants of 6807531 scaled by temporary switches that were not kept. The host withheld 9 to 37 s of CPU in each, and the most in the first.

| change | stable p50 / p99 / p99.9, ms | cores |
| --- | --- | --- |
| None | 18 / 121 / 217 | 30.1 |
| `LONGEST_BATCH` four times as long, for answers | 15 / 92 / 215 | 30.2 |
| Ten times the patience for a stall, and no traffic is heavy | 12 / 74 / 127 | 30.2 |
| A rest of six round trips that no wave pays off | 13 / 74 / 129 | 29.1 |
| A rest of six round trips, up to 12 ms, and three times `LONGEST_BATCH` for answers | 13 / **44** / 80 | **27.6** |
| The last three together | 24 / 50 / 84 | 28.1 |

The tail is high in every second, and not only at the faults. So the machine is simply full, and turning to the rows is not the main cause. What helped was to let the rest grow past 6 ms, as the old tree's lock-step did by itself when CPU was short.
The next thing to try is to take the fixed caps off the rest and the batch, and let both follow the round trip. That has to be run on `hiccups`, on long paths and on 40 machines too.
