# A second look at the cache

An independent reviewer looked again for a seat sold twice, a confirmed write lost, or a wrong answer. None was found in the cache itself. Three faults were found in the library beneath it, and fixed:

- [Under `auto_init`, two overlapping roll calls started two primaries.](bugs/2027-01-05-n-two-rolls-start-two-primaries.md) This came of attacking c450666.
- [`init` said "not started" of a group that it had started.](bugs/2027-01-05-n-init-fails-although-the-group-starts.md)
- [A long run of early entries froze a member.](bugs/2027-01-05-n-early-terms-freeze-a-member.md) This came of attacking H15's fix.

## What was read

At 78766f6: the cache's replica, state, ledger, store, queue, forwarding, pipeline, directory, lookups and plan; all of `owners`; channels, events, snapshots, spills and the roll call; the client port's connection, intake, outlet and spool; and the sidecar's seats, streams, snapshots and channels.
Of later commits: the store's ceiling, what learners keep and acceptors prove, the cache's new deadlines, and requests that never left a closed connection.

47874c2 and 6a8ea21 only choose when to ask or to refuse, and 795c937 when to coordinate, so no way was found for them to change an answer. They, and the fixes of H9 and W12, got no test of their own.

## What was run

153 runs, each with 45 s of faults (two had 25 s), of 7 or 14 real cache servers in network namespaces, on two or three cores. They used six builds from 78766f6 to 225ae59, and the last had 24 runs. The driver is not in the repository.
The build had three probes: a digest of the store, the ledger and the halted flag at every view; pauses of the application of up to 1.5 s; and, from the middle of the runs on, members that apply settled decisions late. The last two were on only in some runs.

There were two groups, one of them limited to 6 MiB. Each pipelining client had keys of its own, and checked every reply against all that the key could hold: `SET` with each option and with expiries, `INCR`, `EXPIRE`, `PTTL`, `DEL`, `MGET` and `EXISTS`.
A write in doubt could land at any time until the connection's next write of that key. Buyers raced for seats and counters. Every key was read back at the end.

| | |
| --- | --- |
| runs at `stable`, at `committed`, and with edits between the two | 69, 48 and 36 |
| with 250 MB or more of cold keys | 28 |
| with a flood of pipelines that filled the cores | 57 |
| with crashes aimed at view changes | 36 |
| with emptied disks, stale files, late `RESUME` and `force --gone` | 38 |
| with files that move keys, and orders given with them | 13 |
| with clocks up to 33 minutes wrong | 16 |
| with clients that read late and in fits, and with TLS | 17, and 16 |
| replies, and of those errors other than `ERR` | 200 million, and 36 million |
| seats sold | 1.4 million |
| kills, pauses, cuts, dead paths, resets, delays and edits | 8,793 |
| views, and replicas compared with another's | 14,341, and 36,024 |
| resets of an application | 10,069 |
| epochs that lost nothing, and that may have | 615, and 272 |

**No replica differed, no server panicked, and no answer was wrong except across a halt.** 43 runs lost writes across a halt, since many runs killed servers without sparing any.
A script listed those in which a member of the last view seemed to have survived, and there were nine. Three answered at `committed`, which allows that. In four, the loss showed only after a later epoch that had no survivor. In two, a view of one had died, and wrong clocks had misled the script.
The logs of one run were deleted before the script saw them.

**The driver can fail, but only with its probes.** With W1's fix taken out, one run had 121 replicas that differed and 63 wrong keys. Without the probe that applies late, three runs missed W1. So the earlier runs say little about joins against decisions in flight.

**Runs that went wrong.** Three lost their directories to the reviewer's own mistake, and two of those could not settle for it. In one more, which is not counted, twelve members with slow applications never made a whole view, and `init` gave its wrong answer.

The review's check of the promises was also run at 0d8b6fa, with piles of faults beside six busy loops, for 100 s each. Nothing was broken: for the cache in 242,631 operations and 59 faults (seed 1041566908), and for the sidecar in 345,007 and 73 (seed 581725393).

## What was not tried

Large snapshots through the sidecar, `remove` under load, views of over 14 members, and whether each `OOM` was deserved. The driver checked only that a refused write had no effect.
