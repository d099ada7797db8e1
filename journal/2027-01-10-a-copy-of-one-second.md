# A copy of one second, several logs on one disk, and a start in many groups

## The copy

**The problem.** A copy that was put back after a power cut passed for the original at up to three seconds, where one was accepted. Only a free synced the ring's end mark. That came each second, after
every log had been settled, and a write paid for its own sync only from two seconds.

**The rule.** What matters is the age of the name that a cut would leave the mark. A task of its own syncs the directory when that is 0.7 s, and from 0.9 s no write is answered before such a sync.
The last tenth of a second is for the sync. A disk whose writes take over 30 ms keeps a limit of thirty writes, since P224 has no room for two syncs a commit.

| not taken | why |
| --- | --- |
| Free the ring more often | With 50 groups each free is 50 syncs, and a long one would still be late. |
| One limit, at which a write pays | A busy server would have that in its tail every second, and a last write would leave the mark unsynced. |
| Ask the ring for the age on a blocking thread | That was the first draft. The runtime wakes its idle threads by turns, so three more jobs a second keep up to 30 more threads alive. |

It costs a busy server one more sync of the directory a second, and an idle one nothing. A script with real processes did not tell the two builds apart in two runs each, presumably because its copies took longer than the
second between the limits. So the test is `data_dir::ring`'s.

## Five logs on a disk of the stated size

[The lead](patches/long-logs-of-several-groups.patch) still showed: a log had no room in two runs of three. Listing the files every 0.8 s showed that long logs had nothing to do with it. The shortages that I traced came in the first
seconds, when five logs that had only grown all came to their first checkpoint. In MiB, for a state of 60 and a bound of 221:

| moment | checkpoint | room for the next | segments | in all |
| --- | --- | --- | --- | --- |
| before the first checkpoint | 3 | 102 | 121 | 226 |
| after it | 60 | 97 | 85, most of them spare | 242 |
| later | 60 | 96 to 108 | 48 to 62 | about 215 |

- **One defect was real.** A log gave up its spare segments only when it was short itself. It now keeps no more of them than the disk has free, which a unit test shows.
- **The rest is the manual's arithmetic.** What is sent during a checkpoint takes room in the log, where these records fill 78% of a segment, and again for the next checkpoint. The manual counted it once, and the script's
  disk has no room for it at all. So the script still shows at 50 MB/s, and is still not a test.
- **A wrong guess:** taking no more than the least room once the disk had under four times that free. A log had no room in all three runs, so it was dropped.

## A start

Logs were opened one by one, with three or more syncs each. Sixteen passing threads now share them. With 1,000 groups on three servers and their files in memory, all were whole 4.5 s after a kill and 7.3 s after a stop, in one run
without link-time optimisation, against a target of 5. The earlier 5.6 and 8.7 were on other, busy cores, and the gain on a slow disk has not been timed.

What is left is the main thread, whose profile is flat: inquiries, standings, and their allocations. With 300 groups, every group served 2.3 to 2.5 s after either kind of restart. After a stop, though, the member that left first is in no
last view. It loads its log in vain, and then joins, which took two seconds more.
