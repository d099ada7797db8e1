# Where the slowest sends go, as deployed

**The problem.** With the ring, zones and paced checkpoints, `deployed-churn` had a median of 15 ms and a p99.9 of 56 on a calm host, against 10 and 25.
The slowest 1% of sends, laid beside every server's log, showed two causes.

- **Four changes of view**, each with sends of 71 to 93 ms. The flush took only 12 to 15 of those, and about 45 came after the view was installed.
- **Hiccups of 40 to 55 ms**, several a second, with no fault and no loss.

Figures are single runs of 10 to 26 s under the C emulator and disk, on 32 virtual cores, without link-time optimisation. Triples are p50, p99 and p99.9 to stable, in ms.
Hosts differ, so compare rows only within one table. [The knobs and traces](results/2027-01-10-wave-knobs.patch) are kept.

## Each change by itself

These have no faults. All have stable on a majority of disks, and the packed records that were later dropped. None has datagrams.

| | stable | waves a second | cores |
| --- | --- | --- | --- |
| every chunk is synced as it comes | 15.5, 27, 40 | 517 | 19.4 |
| a post shares its wave's sync | 13.1, 26, 37 | 735 | 19.1 |
| and relays gather the answers | 16.6, 28, 35 | 499 | 18.4 |
| or a fixed beat of 2 ms | 13.3, 20, 24 | 474 | 17.8 |
| or of 1.3 ms | 12.3, 21, 27 | 694 | 19.3 |

So the hiccups were the beat's own doing. It added the *peak* of the root's timer lateness, and a send takes about five beats, so one late timer of 3 ms cost every send 15 for as long as it was remembered.

| With datagrams | stable | cores |
| --- | --- | --- |
| no allowance for lateness | 12.7, 18, 22 | 18.7 |
| and a third of the allowance for unanswered waves | 13.2, 19, 22 | 18.9 |
| and waves of 800 bytes a member, in place of 512 | 12.8, 18, 21 | 18.3 |

The last two are within the noise, and were not taken. The beat now adds the *mean* lateness, so that a starved root still slows down.

| All of this entry, with the packed records | before | after |
| --- | --- | --- |
| two kills and returns in 26 s | 14.5, 26, 85 | 12.8, 21, 48 |
| the slowest send at each of the four views | 106, 77, 95, 63 | 58, 59, 48, 58 |
| no faults, with three times the steal in the second run | 14.7, 23, 28 | 14.0, 23, 26 |

## The rules

- **A post shares its wave's sync.** Nobody counts a chunk before a wave has carried it. But each member synced its own as it posted it, and the root synced those of 39 answers, so a wave's write often found both writers busy.
  Now such records wait for the next that is wanted. No timer bounds that: it applies only while a wave is promised, and a sender whose root fails turns to another.
- **A large view's gate begins its barrier beside the view's sync**, and passes it only afterwards. Otherwise the barrier's chunk missed the first wave, which is the largest. Its gain was not timed by itself.
- **A renamed mark's old name is forgotten at once.** The next listing used to ask the disk twice about each. That was about 0.3 cores in a profile, and was not timed by itself.

## What failed

- **One record for a run of small chunks lost logs.** The loader took it only as an appended chunk, but a learner also appends a closed view's streams, whose chunks were packed too. After a power cut the log was set aside as damaged.
  Durable seed 451 found it. It passed without the barrier's change, so I blamed that, and rewrote it twice before I read the trace. The cure is small, but no profile showed a gain, so it is only [a patch](results/2027-01-10-packed-chunks.patch), with the bug.
- **My first rule for posts stalled every disk for 600 ms whenever anyone was learning**, and sends took 3 s. A full poll looks at the log twice. The second look saw that the wave's records had been asked for, and put them off before they were sent.
  I blamed the donor's throttle, and then the rig's memory. Now nothing is put off while a wanted record is unsent. The story `no_wave_waits_to_be_synced_while_a_member_rejoins` was written for it afterwards, and I have not seen it fail without the cure.
- **The early barrier in views of every size** ([patch](results/2027-01-10-early-barrier-in-every-view.patch), against addb325b) is not needed where barriers use no chunk. With it, two things failed that I did not explain, and that may be there without it.
  In durable seed 563 a roster of one is founded with nothing lost, is then called a second primary, and is not primary again in 120 s. And `a_recovery_does_not_wait_for_an_old_disk_to_fetch_a_cut` found no second epoch within its second.
- **A fresh virtual machine's first run is worthless.** Forty disks in memory touch pages that the host has yet to back, which took six cores and gave sends of 2.5 s. Fill and free `/dev/shm` first.
- **Two benchmarks were lost to a starved host.** In one, senders became their own roots, at 4,400 waves a second, and the group collapsed. That was with no allowance for lateness, and had no control.

## In turn with the release

[The manual](../docs/performance.md#as-deployed) has three full runs of each, with link-time optimisation. The p99.9s of 34, 39 and 102 came with 6, 36 and 48 s of waiting for the host.
The set that those replace, from before this entry, datagrams and the majority of disks, had 1,638, 279 and 85 on a starved host, and then 92, 291 and 150.

The other deployed scenarios, judged once each on a calm host, with their limits in brackets:

| Scenario | Holds | Misses |
| --- | --- | --- |
| `deployed-loss` | p99.9 15.4 (25), and no view change | |
| `deployed-slow-disk` | p99.9 28.2 (40), and no view change | |
| `deployed-lossy-member` | stall 408 (750), p99 172 (600), two views | |
| `deployed-memory` | stall 39 (40), 6.9 copies (7) | p99.9 18.2 (15), 8.7 cores (8) |
| `deployed-small-groups` | median 4.2 (5), p99.9 12.5 (15) | 12.2 cores (8) |
| `deployed-power` | rejoin 1,009 (2,000) | stall 353 (150), p99.9 299 (130) |

## What is left

- **The root's thread is 94% busy**, and relays are at 45. It reads about 55 answers for each wave. Gathering them at relays cuts that to 9, and costs 3.5 ms. The median cannot fall much until the root does less.
- **Views.** To meet 25 ms, none of the four may cost a send over about 43. A flush is now 12 ms. The new view still waits for every disk, and its first wave carries the whole backlog over cold connections.
- **CPU.** The protocol's threads take 12 cores and the disks' 6, against a limit of 14 for both. Only 0.7 of a core goes with each 100 waves a second, so most goes with the bytes.
  The largest parts are the ring's write and rename (2.0), the poll (2.0), encoding records (0.8), the allocator (1.1), and reserving and freeing room on disks in memory (1.0).
