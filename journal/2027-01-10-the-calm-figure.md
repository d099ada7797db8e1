# The calm figure: a millisecond gained, and the targets missed

**The problem.** On a quiet machine `deployed-churn` had a median of 10.2 ms and a p99.9 of 20.5, on 15.2 cores. The targets are 7.5, 15 and 14, and [the limit](2027-01-10-where-the-time-goes.md#beside-the-limit) is 3.7, 5.9 and 6.5.

Times are in ms. Runs are on 32 virtual cores (AMD EPYC) with link-time optimisation, unless they say otherwise. [Every one](results/calm-figure.txt) is kept, and in about a quarter of them the host was starved.
"Before" is 927860bc. "After" also has the round's work on gates and lateness as it then stood, so only the changes of view are not this entry's. To repeat the tables, apply [the traces](patches/where-the-time-goes.patch) and run `./where.py 'deployed-churn FULL TABLE' 'deployed-churn S=22 PERF PERFAT=14'`.

| at full size, one run each | before | after | target |
| --- | --- | --- | --- |
| median to stable | 10.2 | **9.5** | 7.5 |
| p99 | 15.0 | **13.6** | |
| p99.9 | 20.5 | **18.2** | 15 |
| ms of traffic that took over 15 | 697 | **227** | 75 |
| median to committed | 8.6 | 8.8 | |
| cores | 15.2 | 15.4 | 14 |
| thousand packets a second | 517 | 521 | |

## Where the time goes

Each cell is the mean time since the send was due. Three figures are when half, 90% and the last of the members had finished. Sends near a change of view are left out.
"After" is a traced run at full size, with a p99.9 of 20.7. Its partner lost 93 s to the host, so "before" is a calm run of 22 s with no faults. That has more of the start, when logs grow, and so flatters the gain.

| ends when | typical, before | after | slowest 1%, before | after |
| --- | --- | --- | --- | --- |
| it leaves with an answer | 1.1 | 1.2 | 2.4 | 2.4 |
| the root has it | 1.8 | 2.0 | 3.5 | 3.6 |
| its wave begins | 2.8 | 3.0 | 4.9 | 5.1 |
| members have the wave | 4.3, 4.7, 5.1 | 4.4, 4.8, 5.2 | 6.5, 7.1, 7.6 | 6.7, 7.5, 8.5 |
| the root has heard that they synced and delivered it | 6.6, 7.6, 8.6 | 6.7, 7.5, 8.3 | 9.0, 10.2, 12.9 | 9.1, 10.3, 13.1 |
| the sender is told | 10.6 | 9.2 | 16.3 | 14.5 |

| after: each step of the median member, and of the last | typical | its largest loss is here | slowest 1% | its largest loss is here |
| --- | --- | --- | --- | --- |
| the wave comes down | 1.5, 1.8 | 21% | 1.6, 2.9 | 26% |
| until its write begins | 0.1, 0.2 | 2% | 0.1, 0.4 | 3% |
| the disk | 1.2, 2.1 | 54% | 1.2, 2.1 | 34% |
| until the node hears of that | 0.1, 0.3 | 19% | 0.1, 1.8 | 34% |
| the answer goes up | 0.8, 0.8 | 3% | 0.8, 1.0 | 2% |

Before, the last member's disk took 2.8 and 3.4, and was its largest loss for 69% and 61% of those sends. No member is last for over 5% of them, and a checkpoint makes none more likely to be.

| share of wall time, before and after | computing | in the kernel | waiting for a core | asleep | wake-ups a second |
| --- | --- | --- | --- | --- | --- |
| the root | 51%, 53% | 29%, 31% | 5%, 2% | 15%, 14% | 1,900, 1,800 |
| a relay | 23%, 22% | 14%, 13% | 8%, 9% | 55%, 56% | 2,100, 2,600 |
| a leaf | 15%, 14% | 8%, 8% | 11%, 12% | 67%, 66% | 2,000, 2,400 |
| a server's disk threads, together | 4%, 3% | 8%, 8% | 8%, 6% | | 1,500, 1,400 |

A commit is under way for 55% of the time. In the four changes of view, the last member's first send was stable after 33, 27, 20 and 30, against 30, 35, 31 and 29 in the starved run before.

## What each change gains by itself

These are runs of 8 or 9 s with no faults, and the two calm ones of each three.

| | median | p99 | cores | thousand packets |
| --- | --- | --- | --- | --- |
| before | 10.8, 10.4 | 15.5, 15.0 | 15.1, 15.0 | 525, 528 |
| **a growing log fills two segments at a time** | 10.2, 10.0 | 14.8, 14.5 | 15.2, 15.2 | 520, 520 |
| the same, in another sitting | 10.0, 10.0 | 14.3, 14.2 | 15.5, 15.5 | 522, 521 |
| **and every sender is told at once what is stable** | 9.7, 9.2 | 18.7, 12.8 | 15.6, 15.5 | 521, 532 |

**Fills.** Of the ring's writes, 2 to 8% took over 2.5 in the first 15 s, where the disk's own share is 1.2%. Most overlapped the filling of new segments with zeros, which a long log did for 16 MiB at a stretch. So one of the 40 was nearly always at it.
Now it adds 1 MiB at a time, unless it has spare segments. It keeps the same least room ahead. This gains only while logs grow: after a start, at a joiner, or with a growing state. Earlier trials of 9 s all ran in that phase.

**Word of stability.** Only the six busiest senders had a frame of their own, and the rest waited 2.6 for the next wave. To tell all 39 costs 1 to 2% more packets, and not 5%, since the frame carries an acknowledgement that the root had to send anyway. The time to committed rises by 0.2 to 0.6.
Under pressure nobody is told apart, which is six frames a wave fewer than in 0.4.0. That was not timed on many machines.

## What gained nothing

[The knobs](patches/calm-figure-knobs.patch) apply to 96aef93d with that day's traces. Each row is beside a control of 9.7 and 9.3, in which 13 senders were told.

| | median | why, as far as I know |
| --- | --- | --- |
| Busy senders hold an answer until the last moment that catches a wave, learning that moment from their misses | 9.9, 9.3 | **I had expected 0.9.** The beat already follows the round, so an answer waits only 1.0 at the root, and jitter takes most of that as margin |
| The last eight members are told that a wave is committed, so that they deliver without their disks | 9.9, 9.3 | Its two crossings take about as long as their syncs still need |
| Long time slices for checkpoints and drains | 9.7, 9.3 | Servers wait mostly for each other's protocol threads |
| Short slices for the protocol's thread | 9.5, 9.5 | p99 fell by 0.8, but that thread is the application's |
| [Reading TLS 64 KiB at a time](patches/reading-tls-ahead.patch), where rustls asks for 4 | 9.7, 9.2 against 9.5, 9.3 | The cost of a read is its copy. It saved 0.1 cores at most |

A connection's records are still handed to the node together, which spares a copy. That was not timed by itself. No other allocator was tried again, and a sync cannot begin much sooner than its 0.13 after the wave's arrival.

## `hot-400k` had become slower

| 6 s with no faults | median | p99.9 | cores |
| --- | --- | --- | --- |
| 0.3.0 | 3.4, 3.6, 3.1 | 10.4, 33.8, 6.6 | 15.3, 15.1, 15.2 |
| before | 4.5, 4.2 | 11.9, 15.6 | 19.5, 19.5 |
| [no overlap where pings are quick](patches/overlap-by-distance.patch) | 4.5, 4.7, 4.1 | 18.2, 15.0, 16.9 | 19.2, 19.2, 19.1 |
| **waves in memory overlap no closer than 32 µs a member** | 3.5, 3.4 | 11.0, 10.9 | 15.4, 15.2 |

Waves overlapped whenever half a round was over 0.5 ms. At this load that is computing, so overlap lengthened it: 1,380 waves a second against 480, on another host. The rule by pings changed nothing. My guess is that the few pings of a busy start never show how quick loopback is.
`hot-churn` has a batch interval of 1.27 already, so the new floor of 1.28 leaves it as it was. Before that floor it had 2.5, and 4.4 to 5.0 at p99.9, beside 0.3.0's 2.5 and 4.1 to 4.9.

## What stands in the way

- **The median and the cores trade against each other.** A beat of 0.725 rounds takes 14.2 to 14.5 cores, with a median of 10.7. Three waves in a round take 17.5 cores and 8% more packets, and gave 9.5 in their one calm run. A beat slow enough for 14 cores would lose all that the median has gained.
- **The median** is 3.0 before the wave, 5.3 until the last member is heard, and 0.9 for the word. The last of 40 disks is 2.1 of that. Each of the wave's two hops costs about 0.45 beyond distance: to build and write six frames, wake, decrypt and parse. With no computing at all this beat would give about 6.
- **The root is 84% busy**, so a crossing to it takes 0.75 where the path needs 0.37, and a send makes three. Its profile is flat: 42 answers and 39 words for each wave.
- **The cores.** Disk threads take 4.6, of which 1.0 is the `stat`s and the rename that prove a commit's place, and 0.3 clears pages of disks in memory. On the protocol's threads copies and the allocator are the largest, at 0.6 and 0.8 on another host. I found no item over 0.3 that could go.
- **The tail.** Away from changes of view p99.9 is 15.8, and the slowest sends wait for a core: 40 servers wake together on 24. In a second of the scheduler's trace on another host, protocol threads waited 10 s in all, a third of it behind a running thread while other cores were idle. The four changes of view are half of the traffic that takes over 15.
