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
