# The log of a durable group

**The problem.** A durable member syncs before it speaks, so a commit should cost one sync of the cheapest kind. A start must tell a torn write, which is harmless, from damage, which is not.
The log is in `viewsync-store`, and the protocol does not use it yet.

## Choices

- **A batch's position salts its checksums**, with a random number for the log. So a reused segment needs only a rename, and what it held stops being batches. A batch number, as first designed, would have had to be read before it could be checked.
- **A batch names where the last one ended.** The reader then has one rule: look at every page until a batch appears, and call it damage if that does not follow the last. It covers the unused end of a segment, a torn last batch and a hole.
  Trying only the start of the next segment would have missed damage to a segment's last batch.
- **No segment is written until the next exists.** Otherwise a log whose last files are gone looks like a shorter one. It costs one segment.
- **Two halves.** Filling a segment and writing a checkpoint belong to `Upkeep`, on its own thread, so a commit is one write and one `fdatasync`.
- **The room for a checkpoint is its own draft**, taken with `fallocate` and then written over. A ballast file that is deleted first could lose its room to another writer. One more segment is kept for votes.
- **`GROUP.void`** stands while a log is made or deleted, so that half a log is not reported as damage.
- **After a failed sync the batch's first page is zeroed.** Linux keeps such pages readable, so the next process would count on a batch that is on no disk. Writing the last batch again at each start would risk one that had been acknowledged.
- When to checkpoint is left to the caller. The first design's "twice the last checkpoint" cannot keep the disk under three times the state, since two checkpoints already take two.

## Tests

A story of commits, checkpoints and a deletion is stopped at every step, by a power cut, a kill or one failure, under 240 seeds. It then starts again and loses power a second time.
I first skipped the nth *call* of a sync and expected each to be caught. The 17th was not, and need not be, since a later sync of the same directory can cover an earlier one.
The test now leaves out each of the ten *places in the source*, and all are caught.

## Against the disk's floor

`cargo bench -p viewsync-store` alternates the log with a bare `pwrite` and `fdatasync` over a written file, for 3 s each, on ext4 on a virtual disk. Segments are 1 MiB, and are reused.
Other builds were using the disk, so both runs are shown.

| each commit | writers | bare p50, ms | log p50, ms | bare p99 | log p99 |
| --- | --- | --- | --- | --- | --- |
| one record of 200 B | 1 | 0.22, 0.37 | 0.29, 0.23 | 1.8, 2.4 | 3.1, 2.0 |
| | 3 | 0.23, 0.36 | 0.32, 0.55 | 0.6, 2.0 | 1.5, 3.0 |
| | 40 | 1.27, 2.12 | 1.22, 2.04 | 4.6, 7.9 | 5.8, 8.8 |
| what is due at 80,000 a second | 1 | 0.26, 0.31 | 0.27, 0.21 | 2.5, 1.7 | 3.9, 0.8 |
| | 3 | 0.52, 0.31 | 0.41, 0.41 | 2.5, 1.6 | 2.6, 2.5 |
| | 40 | 1.81, 2.29 | 1.21, 1.50 | 9.4, 12.6 | 6.1, 7.7 |

The design's program in C, run between the two at 16 MB a second, gave medians of 0.30, 0.33 and 1.6 ms when overwriting, and 0.55, 0.92 and 4.7 when appending.
So at the main job's rate the log is at the floor, within the noise. An earlier run on a quieter disk gave it 0.19, 0.26 and 0.91 ms.

| flat out, 960 KiB a commit | bare, MB/s | log, MB/s |
| --- | --- | --- |
| 1 writer | 1,023, 822 | 737, 529 |
| 3 | 1,704, 1,493 | 1,180, 1,216 |
| 40 | 2,415, 2,158 | 1,951, 1,793 |

Flat out it is 17 to 36% short. Each commit there also has a copy, a checksum and a synced rename of a segment, which I did not separate. That is still over 30 times the main job's rate.

In the earlier run the log *beat* the floor flat out, 949 to 656 MB/s. The floor's file had been filled 4 KiB at a time, and filling it with one write, as segments are, gave the figures above. Large folios in the page cache are my guess.
