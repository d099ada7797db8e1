# With no fault, members on slow machines were evicted

**Who found it.** A model tester, on 40 rented machines (H601). The main job evicted healthy members in eight runs of nine, and refused up to 6% of the sends. Five of 40 servers that are frozen for half of the time show it on one machine.

Times are in ms. Every run is of real processes without link-time optimisation, on a machine that others were using. [The patch](patches/lag-trace-and-knobs.patch) has the trace and the switches, and applies to 96aef93d.

## The early evictions: the first checkpoint

[The plan](2027-01-10-a-plan-for-lateness.md#why-h601-evicts) had five guesses, and this was none of them. One traced run of `uneven-leaves` evicted four members, all at once:

| since the first view | the quick members | a frozen one |
| --- | --- | --- |
| 0 | begin to write 128 MiB | its application is still building the state |
| 1,300 to 2,000 | have written it, and count as strained for 2,000 | begins to write at 1,600 |
| 2,700 | | says `Hung`: it waits for the disk, and its application has nothing to take |
| 3,800 | a majority says that it keeps up | is evicted, with its checkpoint advancing |

Nobody acknowledges anything in a new epoch before the whole state is on its disk. So a machine at half speed is behind by as long as the others took, and the rule allowed 2,000 whatever the state's size.
That is why evictions came two seconds into the load, and never if the freezing began later. [An earlier entry](2027-01-09-checkpoints-share-the-disk.md) had met the same, and made that checkpoint quicker.

With only that excused, the next eviction came three seconds after it. The sends that had waited came all at once, and the slowest member held the window full while it worked them off.

## The later evictions: always behind, and one bad moment

These were staged with seven members under the main job's load. Two have syncs of 4, and are frozen from 7 s on. Each cell is one run of 25 s.

| the two are frozen for | evicted before | after | their lag when they were evicted before |
| --- | --- | --- | --- |
| 67% of the time, in bursts of 20 on average | 0 | 0 | |
| 60%, in bursts of 45, and 180 at most | 1 | 0 | 446 |
| 71%, in bursts of 25 | 2 | 0 | 207, 224 |
| 75%, in bursts of 30 | 2 | 3 | 579, 208 |

They came from 10 s after the start on, as on the rented machines. Such a member is over 100 behind for seconds on end, which used up a starved server's two seconds. After that, one moment with any sender at half of its share was enough, whoever had filled it. That is the plan's cause A.
At 75% the lag stays at the limit and the senders are held back, so that member cannot keep up, and goes.

## The fix

- **A first checkpoint is excused while it advances**, for up to 5 s. Having got somewhere it may stand still for as long again, since its last write also reserves the next one's room, and took over 400. Once written, the member is excused for as long as it took, for the backlog.
- **A full window counts only against the member that fills it.** The share must be three quarters full, and half of it must wait for this member. A disk may fill it for two seconds, while its lag is under the limit.
- **A starved member's two seconds begin at the limit**, and begin again after 500 away from it. They end early once it is 1,500 behind.
- **Less to do.** A member that is only behind raises no alarm. An alarm about slowness alone never has everyone ask everyone. A slow member is the last choice of a donor.
- **The log says why.** The member gives the rule, what it waits for, its lag, the three spans and the pressure. The coordinator gives how many kept up.

What each gains by itself, with seven members of which two are frozen for two thirds of the time from the start, in one run each:

| | evicted | the slow members' probes | everyone's |
| --- | --- | --- | --- |
| before | 1 | | |
| the first checkpoint, without the last write and the backlog | 2 | | |
| with those | 0, but one said `Lagging` | 564, 821 | 4,334 |
| and the window and the two seconds | 0 | 654, 793 | 4,782 |
| and the alarm | 0 | 216, 230 | 2,438 |

The choice of a donor was not measured.

## At full size

These are runs of 30 s with the other changes of that day. The limits are a median of 22, a p99.9 of 90, and 7 copies.

| | evicted | median | p99.9 | copies that cross |
| --- | --- | --- | --- | --- |
| `uneven-leaves` | 0, 0, 0, 0 | 31, 28, 27, 29 | 120, 109, 111, 1,360 | 6.9, 6.0, 6.0, 6.2 |
| `uneven-roots` | 0, 0, 0, **3** | 31, 28, 27, 606 | 139, 143, 111, never | 6.5, 6.0, 6.0, 8.0 |

The last run of each met other work on the machine: the emulator's own p99.9 was 11 and 77, against under 1. The three that were evicted then had not finished their first checkpoints in 5 s, and counted as hung, so they lost a starved member's two seconds. That was mended afterwards, and not run again at this size.
No run met the limits of time. A stable send waits for five frozen members, whatever the rule on lag.

With the final rule, and a busy machine, the row of 60% above evicted one member, which had been at the limit for 2,028, and the row of 71% none.

## What it costs

- A disk that crawls holds a new epoch's stable sends up for 5.4 s, or 7 s on a starved machine. Before, that ended two seconds after the majority had written theirs. One that stops goes as soon as it did.
- A disk that holds senders back with a lag under 500 stays two seconds longer.
- A starved member whose lag grows slowly stays for up to two seconds longer, with a lag under 1,500.
- Where a first checkpoint takes over 5 s at the slow machine, and over 2 s longer than at the rest, it is still evicted. That is any state of a gigabyte on a machine at half speed.

## Rejected, and wrong guesses

- **To put later checkpoints off (D).** With none at all on the slow members, their worst lag was 226 and 274, against 269 and 323. At 75% frozen, one and one were evicted, against two and one. A checkpoint already rests, and takes 11 s on such a machine. That gain is not worth a log of five times the state.
- **Data received twice (C)** was 3 to 6% of a slow member's bytes over a run, and a fifth in the burst after the first checkpoint. It was left to the rules for ways.
- **To count each sync as movement.** A sync lets chunks through to the application, so that is seen already.
- **To begin the two seconds at the limit, and no more.** `blocked-listener` then took 3,070 to evict, against 2,710 before and a limit of 2,500. Hence the end at 1,500, with which it takes 2,330.
- **Late timers alone as the sign of starvation (B).** An application that blocks the library's thread makes them late too, and `blocked-member` took 2,200 to evict, against 700. So an application's lag is borne only after a stall, as before. A disk's needs none.
- **An allowance in proportion to the majority's time** would suit any state. But nothing is stable meanwhile, so a large state would stop the group for minutes on account of one machine.

## Tests

`tests/bugs/progress/a-slow-machine-is-evicted-for-its-first-checkpoint` evicts one member and refuses 96 sends without the fix. The stories are in `slow_machines.rs`. `scenarios/judge uneven` has the full size.

## A checkpoint that never got its turn

`deployed-slow-disk`, cut to eight servers with no network, then evicted its slow disk in five runs of six. Older builds did in none of five, and one without 4359a6cc in neither of two.
That change fills new segments two at a time, so on a slow disk a growing log always needs tending, and tending went before a checkpoint's writes. The checkpoint stood still for four seconds, and by reckoning the log reached its bound.
The two now take turns, and four runs of four evicted nobody. The test is in `data_dir/queues/turns.rs`.
