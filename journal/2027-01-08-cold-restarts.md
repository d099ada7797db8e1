# Restarting a large group from a cold disk

## The problem

A group with 1 GiB must restart within 5 s, and the manual said 9.2 s from the disk. That figure was a by-product of [the trial of `O_DIRECT`](2027-01-08-a-faster-group.md). Nobody had timed the real code with an empty page cache.
`bench/large-group` now drops the servers' files from it, and also times a bare `cat` of them. It cannot empty the cache of the virtual machine's host.

## The roofline

| for each server, with a checkpoint of 1 GiB and about 0.3 GiB of log | s | from |
| --- | --- | --- |
| The disk, which three servers share | 1.5 to 2.8 | `cat` |
| Copying from the page cache, once | 0.1 | 0.07 s a GiB, in C |
| Checksums, three passes | 0.04 | 1% of a profile |
| Fresh memory | 0.9 | 0.66 s a GiB in C, and four times that where the host must supply the pages |
| Decoding, copying and inserting | 1.2 | the main thread's user time for 0.39 GiB, scaled |

The last two are on one thread, so the floor is 2.1 s if the disk works beside them, and 3.6 to 4.9 s if it works first. It worked first: a start checked every byte, read the log again for its summary, and only then loaded.
I had expected the five copies of each value to matter. They are 7% of the profile.

## What changed

1. **A start reads only the head of the checkpoint.** The load checks each record anyway, and already set a file aside if it failed. No server votes or founds before it has loaded, so late damage is a disk that turns out to be empty.
   A server that finds a primary never reads its old checkpoint at all. A log that is reopened after a failed write is still checked whole.
2. **The summary is made during the check** of the log, and not in a second pass.
3. **The next 16 segments are read ahead.** The kernel does that only within a file.

Seconds until all three served, on a quiet 32-core machine, without link-time optimisation, alternately. The host kept the runs waiting for 0.1 to 2.4 s.

| | before | after |
| --- | --- | --- |
| 1 GiB in values of 1 kB, cold | 7.36, 4.50, 4.95 | 4.22, 3.25, 3.68 |
| of which before the load | 2.96, 1.54, 1.65 | 0.53, 0.42, 0.47 |
| the same, from the page cache | 5.92, 3.39, 3.89 | 3.41, 2.92, 3.27 |
| 2.6 million values of 200 bytes, cold, one run | 5.70 | 4.15 |
| of which before the load | 1.43 | 0.74 |

The first run before had no finished checkpoint, and so a longer log. The last two rows are 1 GiB as `max_memory_mib` counts it, and are nearly all log. So they show changes 2 and 3 without 1: those halve the time before the load.
I did not separate those two. By subtraction, change 1 gains about 1 s with a checkpoint of 1 GiB.

**Huge pages lost** (`MIMALLOC_ALLOW_THP=1`). They cut a load's page faults from 135,000 to 860. But on two busy cores 0.39 GiB then took 2.2 and 3.3 s, in place of 0.9 and 1.0, probably because the host had taken back the free huge pages.

**What is left.** Replaying a log costs 1.4 µs a key, and a third of that is waiting for the tree's nodes. So a gibibyte of *payload* in 200-byte values, which is five million keys, would take about 8 s.

## The disk's bound is not enforced

Those runs wrote 30,000 values a second, where the benchmark's default is 20,000. The files took at most 2,839 to 2,860 MiB in four runs, with a p99 of 10 to 17 ms.
In each side's first run the group fell 260 ms behind, and the files took 2,929 and **3,067 MiB, of the 3,072 allowed**. I suspect memory and disk blocks that the host had yet to supply.
Nothing slows senders for a checkpoint that is late, so a faster writer or a slower disk will pass three times the state. The manual's bound says so: 2.6 times, plus what is sent during one checkpoint.

## A member that was evicted for a hung disk

It stayed out for 7 to 20 s after the disk was well. A wait for the disk counts as lag, and a member that was evicted for lag must show that its *application* has become twice as quick, or wait 15 s. The application had never been slow.
There was already a rule that an application is not to blame for a server that hardly runs. Now it is not blamed either if the disk has kept the member waiting for longer than it has.
With three real caches under load, each disk hung in turn and was cured 1.5 s after the eviction. The member returned after 13.5, 13.6 and 13.5 s before, and 0.09, 0.10 and 0.10 s after.
The old story missed it because it sends nothing while the member returns.

## The stored formats

| | version | a sample that a test opens | a later version |
| --- | --- | --- | --- |
| Saved files, checkpoints and segments | yes | the data directories, through a real cache | The server does not start. Only a saved file had a test of that, and now a log has |
| The records in them, and notes | yes | yes, and a test demands one for each kind of record | The server does not start |
| The snapshots of `owners`, the replica and the engine | yes | yes, but see below | Refused by name, and the file is set aside |
| Backups | yes | yes | `restore` names it |
| `GROUP.moving` | yes | none, and now one | A warning, and the note counts as illegible |
| `known-*.json`, `owner` | **none** | the data directories | A list that does not parse is reported and left alone |

**The replica's samples did not hold its format.** I planted three mistakes, and the four tests of `formats.rs` passed with each: dropping the ledger's records from a restored snapshot, exchanging the two fields of `Skipped`, and exchanging the numbers of `Halt` and `Resume`.
The first had been caught until the cure of the last double sale rightly changed that test's `+OK` to `Forgotten`. The others hid behind zeros and a missing sample. Three new tests catch all three.

## As released

A full release build of 5765c8c0, in three runs on the 32-core machine. The host kept each waiting for 11 to 17 s, over all its benchmarks.

| | runs | limit |
| --- | --- | --- |
| 1 GiB restarts cold, s | 3.65, 2.58, 3.01 | 5 |
| from the page cache | 3.49, 2.20, 2.89 | |
| the disk alone | 2.02, 1.39, 1.58 | |
| most on disk, MiB | 3,067, 2,850, 2,829 | 3,072 |
| p99 through two checkpoints, ms | **497**, 10.6, 8.7 | 20 |
| 600 servers are killed: every group sells, s | 1.53, 1.42, 1.86 | 5 |
| every server is ready | 3.38, 3.43, **16.52** | |

**The first run in a directory has now fallen behind three times of three,** and none of the six later runs has. That fits disk blocks that the host has yet to allocate, but I did not trace it.
Nor did I trace the 16.5 s. It looks like the 15 s for which a member stays out once its application has been blamed for lag.

With a debug build of b4c186f2 on two busy cores, the shared `power-cut.py` passed ten runs of ten, with 46,000 to 64,000 confirmed writes in each. Just before that commit was rebased, all three cases of stops and power cuts passed, and so did 1,000 durable seeds from 53,000,000.
