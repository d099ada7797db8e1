# What a commit costs, and where it waits

**The problem.** In `deployed-churn` the disks' threads took 6 cores and the protocol's 12, against 14 for both. A claim's median was about 3 ms, against 1.6 on a local disk and 2.5 on the cloud disk.

Figures are single runs of 2 to 14 s with no faults, on 32 virtual cores, without link-time optimisation, with [these knobs and timers](patches/commit-stages-knobs.patch). Times are in ms. Triples are p50, p99 and p99.9 to stable.
**The host was starved in half of the runs**, and those say so. A starved run uses fewer cores, since it makes fewer waves. So no figure here is a median of three.

## The roofline

A server of the 40 logs 17 MB/s in about 800 commits. Each byte is written three times: to the ring, to the log, and in a checkpoint. A commit needs a write, a sync, a rename and three wake-ups.
This is a profile after the first change below, in cores for all 40.

| | cores | can it go? |
| --- | --- | --- |
| Waking and sleeping: futexes on both sides, the runtime's eventfd, and the disk's own wait | 1.3 | Only by a sync on the protocol's thread, which must never block. A wake-up costs its waker about 13 µs here |
| `pwrite`, which on disks in memory is a copy | 0.8 | No |
| Checksums, and copies into sectors and batches | 0.6 | Little |
| The mark's rename | 0.4 | No. A name is the one thing that a copy in place does not put back |
| Looks at the path, and at a long log's segments | 0.4 | Half |
| Reserving and freeing a checkpoint's room | 0.5 | On a real disk it is nearly free. In memory it clears pages |
| The simulated disk's own calls, the allocator, and a flat rest | 1.9 | Some |

So these threads have a floor of about 4 cores on this rig, and **14 for both is out of reach from the disk's side**.

## Fewer copies and calls

- A commit's records go straight into the ring's sectors, with no batch in between and no clearing of the pages. A log's batch is allocated once.
- A rename is relative to the locked directory, so it needs no look at the path beforehand. The list of names numbers its additions, and so needs no second look either. A commit has two `stat`s, where it had four.
- **A checkpoint changes names with the last one**, whose file becomes the room for the next. Nothing is written there until the directory is synced, which the test that leaves out each sync covers.
  A file system that cannot exchange names renames as before. So does btrfs, where only fresh room is reserved. The cost is that deleted keys stay on the disk for one more checkpoint.

| These three together, on a calm host | before | after |
| --- | --- | --- |
| `deployed-churn`: cores | 19.0 | 18.2, and 18.5 while profiled |
| stable | 14.0, 22.3, 26.9 | 12.3, 17.9, 20.7, and 11.9, 17.7, 21.5 |
| `deployed-small-groups`: cores | 15.0 | 14.4 |
| stable | 5.2, 13.1, 16.0 | 4.5, 11.8, 12.5 |

They were not timed apart. The exchange gains more on a real disk than the simulated one shows, since that does not charge for room that is only allocated. A slice of 128 KiB, on loop devices:

| written into | ext4: ms, flushes | XFS |
| --- | --- | --- |
| allocated room | 1.02, 2 | 0.28, 2 |
| the last checkpoint but one | 0.15, 1 | 0.13, 1 |

## Where a commit waits

These are p50 and p90 in `deployed-churn`, from an append's offer to the ring. The first three rows are two runs each on a starved host, and each adds to the one above.

| | until its write begins | until the node is told |
| --- | --- | --- |
| writers are staggered | 0.11, 1.69 and 0.11, 0.79 | 1.83, 5.15 and 1.79, 3.67 |
| **a write begins once a writer is free** | 0.07, 1.07 and 0.07, 0.57 | 1.69, 4.41 and 1.65, 3.41 |
| **writers have time slices of 0.1 ms** | 0.03, 0.51 and 0.03, 0.31 | 1.65, 3.85 and 1.61, 3.47 |
| the same with three writers, on a calm host and with no control | 0.05, 0.11 | 1.43, 2.15 |

The second run of the second row also had longer logs. In the last row the disk itself takes 1.09, the write and the rename 0.03 each, and the way back to the node 0.09.

- **The stagger was a sleep and a wake-up that gained nothing.** The disk's own jitter sets writers apart. Without it one group's claims took 2.95 and 3.10, against 3.05 and 3.06.
- **A short slice** lets a writer that wakes go ahead of a running thread, from Linux 6.12. It should matter most on a machine of one or two cores, where that was not timed.

**Neither has shown a gain in the time to stable**, which the host swamped.

## Where a claim waits

| p50, three servers | local disk | cloud disk |
| --- | --- | --- |
| 300 a second | 1.37 | 2.28 |
| 10,000 a second | 2.03 (2.10 before) | 3.05 (3.22 before) |
| the same, on cores that never sleep | 1.92 | 2.67 |
| with waves 0.25 apart, or three writers and waves 0.45 apart | 2.05 | 3.05 |
| with files in memory, and not durable | 1.47 and 1.08 | |

A claim that waits for nobody meets both targets. At 10,000 a second a commit takes 1.25 on the cloud disk, of which 1.07 is the disk, so **the write path has under 0.2 left to give**.
The other 1.8 is five hops and the wait for a wave. Closer waves give back what they gain, probably as queues at the servers' main threads: each server uses three quarters of a core or more, since at that rate few requests share a system call.

With 50 groups at 8,000 a second, seven runs had medians of 3.7 to 5.2, with no pattern by build or knob. A commit took 1.55 in each of the four that were timed, so the spread is elsewhere.

## Beside Redis

With the load of `bench/syncing-stores ceiling`, in one search each on a calm host, Redis with `appendfsync always` took 138,000 claims a second and a group of three 193,000. **That is 1.4 times, where the target is three.**
A commit then takes 0.8 of a median of 6.8. With its files in memory the group took 240,000 and failed at 277,000, so no disk would reach the target. The owner's thread is the likely limit, and was not profiled.

## What gained nothing

| | |
| --- | --- |
| mimalloc in the lab | 18.6 cores against 18.2, and 14.4 for small groups either way. **I had expected 0.6.** The allocator's time is probably misses of the processor's cache |
| Segments that are allocated and not filled, or a ring of 32 MiB | Neither passed at 240,000 claims a second |
| One writer | Small groups take 11.1 cores against 12.9, and their median is 4.9 against 4.4. It is a trade, and still far from 8 |
| Logs three times as long | Both runs were starved. By the profile it would save 0.8 cores, and it would lengthen every restart |
| One listing in place of a look at each segment | It is 2.5 to 4.5 times as quick, but saves 0.1 cores, and needs a file descriptor where none may be free |

## Checks

`power-cuts-under-load-lose-a-sale` made 535 cuts of three disks on ext4, and 535 on XFS. None lost a write, left a doubt or needed an operator. Of those 3,210 disks, 1,811 had unflushed writes.
The last 400 on each had the exchange of checkpoints, and none had the last two changes to the writers. The machine was crowded, so a cut followed only about 150 writes.

5,500 fresh durable seeds from 165,000,000 all passed. The target of 200,000 is not met.
