# Checkpoints use what the disk has to spare

**The problem.** With the ring and zones, a durable group of 40 with 128 MiB of state still collapsed, and evicted healthy members, while the same group with 8 MiB did not.
Reading `sizes.rs` gave the cause. A checkpoint was due after 38 MiB of log, which at 17 MB/s is every 2.3 s. So checkpoints wrote 55 MB/s, beside about 25 for the ring and 17 for the log, on a disk of 125.
Each ran flat out, in syncs of 2 MiB that a commit waited 16 ms behind.

Figures are single runs of `deployed-churn` for 16 s with no faults, under the C emulator and disk, on 32 virtual cores, without link-time optimisation. Triples are p50, p99 and p99.9 to stable, in ms. The host was calm unless it says otherwise.

## Each change by itself

Each row adds to the one above. All have the ring, zones and overlapping waves, and records encoded into one buffer.

| | stable | cores |
| --- | --- | --- |
| checkpoints as before | 209, never, never; four evicted | 18.2 |
| synced in slices of 128 KiB | 27.6, 116, 150 | 17.1 |
| resting as long as each write took | 17.4, 50, 63 | 17.8 |
| a log as large as the state | 16.9, 43, 54 | 16.6 |
| Reno, and waves that divide a round | 13.2, 38, 49 | 19.3 |
| members checkpoint in turn (the five runs of 6 s that evicted nobody) | 13 to 17, 21 to 33, 25 to 43 | 19 to 20 |
| the same for 75 s, with two kills and returns | 12.0, 21.5, 52.7 | 20.2 |
| the same with no faults and no loss | 11.8, 17.7, 21.2 | 20.6 |
| or with 8 MiB of state, and loss | 11.5, 23, 29 | 19.7 |

So the size of the state now hardly matters. Taking turns helps here because forty members share 24 cores. On real machines it can only help commits, since stable waits for everyone.

Not taken: a batch interval of 2 ms (p99.9 of 26 to 41 in three runs, for one core less) or 2.4 ms (30 to 45, for two less), and resting twice as long (24 and 30, with the 2 ms). None was outside the noise. [The knobs](results/2027-01-09-checkpoint-knobs.patch) are kept.

## The rules

- **A slice is what an ordinary disk writes in one commit's time**, and at least 128 KiB. A fixed size would crawl on a disk with slow syncs. With no commits in the last second, a checkpoint runs flat out.
- **It rests as long as it has worked**, so it slows by itself as the disk fills with other work. The rest is a sleep of the group's task, and holds no thread or lock.
- **For 30 s after a checkpoint, a log may grow as large as the state**, if the disk has twice all the server's logs and states free. A disk that was sized by the old bound never qualifies. The cost is room, and a longer replay.
- **A log's first such turn ends at a random share**, from 30 to 100%, which sets members apart for good.

Only a log in the ring is paced, since the ring is what knows of commits. A group in format 7 checkpoints as before.

## Wrong guesses

- **A median of 80 ms, with commits at 10.** I suspected my waves. It was a ring write that wrapped, whose one sync the simulated disk charged for the whole file. Each of 40 members stalled for 64 ms now and then, which looked like a constant lag.
- **A healthy member was evicted for lagging in 6 of 18 runs, two seconds into the load.** I blamed the filling of new segments. But it was always the start of the epoch: the *first* checkpoint grows its file, so each small sync took three requests, and the last member to finish was 500 ms behind the rest.
  A checkpoint that anyone waits for now has slices eight times as large, and no rest. After that, none of 15 runs evicted anybody. I inferred the cause from the times and from the cure, and did not trace it.
- **Room to spare was first judged for each group alone.** A tester's five groups then filled a disk that was sized by the manual. It is now judged for the server. [That script](patches/long-logs-of-several-groups.patch) fills 0.3.0's disk too, and I have not run it since.

## In turn with the release

The manual has the three pairs. The host withheld 100 to 515 CPU-seconds in each run, and the order of the p99.9s roughly follows that. The earlier comparison of 0.3.0 with 0.2.0 on loopback is in [what the cures cost](2027-01-09-what-the-cures-cost.md).

## Where the rest goes

- **The floor of about 12 ms** is the beat, four hops and the slowest of 40 syncs. Stable on a majority of disks would remove the last.
- **Views.** In the calm run, the worst seconds were the kill of the coordinator (100 ms), and the return and second kill (about 65). Without them p99.9 is about 27.
- **Loss** adds about 7 ms at p99.9, which parity should remove.
- **CPU.** 20 of 24 cores are busy, so any noise on the host becomes a queue. In one profile the protocol's threads took 9 cores and the disk's 7. Waking threads was 2.8, copies 2, and `malloc` 0.8. One buffer for a batch of records took the allocator from about 6% of samples to 4.
- A log still has no bound while the application gives no snapshot.
