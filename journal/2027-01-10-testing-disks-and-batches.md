# Testing a majority of disks, and batches that follow others

An independent test of [following batches](2027-01-10-where-a-claim-waits.md) and of [the rules for five disks or more](2027-01-10-a-majority-of-disks.md), with the unchanged programs of addb325b on four crowded cores.
It found no lost write and no wrong answer. It found two other bugs, whose causes come from reading the code.

## A few slow disks hold up a large view

`tests/bugs/progress/a-few-slow-disks-hold-up-a-large-view` gives the median of 30 sales, in ms.

| servers | slow disks | one write | before | beside them |
| --- | --- | --- | --- | --- |
| 13 | 3 | 50 | 8 to 30 | 60 to 70, in four runs |
| 13, with five other buyers | 3 | 50 | 16 | 102 |
| 13 | 3 | 20 | 11 | 33 |
| 13 | 3 or 5 | 200 | 12 to 15 | 63 to 81 |
| 13 | 1 | 50 | 9 | 21 |
| 10 | 3 | 50 | 13 | 61 |
| 9 | 3 | 50 | 11 and 13 | 13 and 22 |
| 9, with five other buyers | 3 | 50 | 9 | 9 |
| 5 | 1 or 2, the owner's too | 250 | about 10 | at most 21, in eight sales each |

It begins where relays do. A member that is syncing holds its first answer back, and a relay answers only once its whole branch has. So a few slow disks keep a majority's answers from the root.
The root then takes their delay for the usual round, and never calls them late. Disks of 400 ms were evicted, as some of 200 were, which ends the delay.

## A long log keeps a server out of a group in memory

`tests/bugs/operations/a-long-log-keeps-a-server-out-of-a-group-in-memory` showed it twice, and a draft three times. It passes if the group stays durable, with no writes after the edit, and on 0.3.0.
A learner that follows its donor into a view that is not durable goes on logging, and stops at the log's bound. But `step_log` begins checkpoints only in a durable view, so nothing lifts the bound. A restart cures it.

## What held

[A script](patches/streams-of-requests-under-faults.patch) sends streams of requests without waiting for replies, through every member and one outsider. It checks each reply against the final lists, and for stale reads.
Its faults are random, so it is not among the tests. No mistake was planted to try its checker.

| servers | faults | rounds | answered | following batches | wrong |
| --- | --- | --- | --- | --- | --- |
| 5 | all kinds | 14 | 53,272 | 7 | 0 |
| 3 | kills, stops, short pauses, resets, cuts | 35 | 108,547 | 7,489 | 0 |
| 3 | cuts, of up to 11 s, which failed no request | 4 | 89,598 | 6,700 | 0 |
| 3, at `committed` | kills, short pauses, resets, cuts | 22 | 84,826 | 6,686 | 0 |
| 3 | all disks hang for 10 s | 5 | 17,882 | 6,143 | 0 |
| 5 | slow disks, then crashes of some or all, at times in a flush or with a disk emptied | 22 | 68,476 | 836 | 0 |
| 6, at `committed` | the same | 12 | 46,370 | 4,643 | 0 |

A crash there loses the writes that a slow disk has not finished. It tears none.

With the disks of d and e hung, 30 seats were sold. All were kept in each of these cases, once each:

- All five crash, and one or two of the quick disks are emptied. The group came back by itself both times, although promises.md says that two lost disks need `force`.
- All five crash, two quick servers are gone, and the group is forced.
- All three quick servers are gone or emptied, one slow server stays up or stops gracefully, and the group is forced. One more such run lacked 11 seats, which were sold after d and e had been evicted. It reported a possible loss.

A server whose checkpoints hung or failed came back once its disk had recovered, also after a restart. When all three failed, writes waited, reads went on, and the group recovered.

## Leads

- A new view waits for every disk, which the promise about a minority of slow disks does not mention. It was not timed.
- A joiner with a healthy disk should meet the second bug too, if it takes about 30 MB after the edit.
- Forty members have about six relays, so three or four slow disks may hold them up.
- While every checkpoint of a 2 MB state failed, the files reached 130 to 153 MB. That was not compared with the stated bound.
- Not tried: old copies and torn writes beside slow disks, total order, sidecars whose applications give no snapshot, and following batches with tracking or `SCRIPT FLUSH`.
