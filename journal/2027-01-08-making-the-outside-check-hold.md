# Making the full outside check hold

**The problem.** No full run had held on this design. [The last](2027-01-06-the-last-look.md#the-full-outside-check) failed in three ways, and none was traced. The short form, which draws fresh seeds in CI, had also failed twice.

## Enough CPU for every fleet

Do all 21 fleets hold for 30 minutes when each has the CPU that it needs? `heavy` alone takes 2.5 cores and `larger` 2.6, and I estimate 35 to 40 for all. The last run had 18. So the full form is now seven batches, each for eight cores, and `--merge` adds up their verdicts. No fleet, load, bout, judge or limit changed.

My first estimate was 22 cores. It came from fleets that were already starved, and so used less.

**I first called this a question for many machines, and wrote that one machine could not answer it. That was wrong.** The batches are independent, so one machine can run them in turn. No fleet spans two machines, so it was no test at scale, and borrowing a cluster could only save waiting.

I did borrow seven machines, and started the full form on them at 1987c4bc. Our own machine was shut down before the verdicts were fetched, so **that run was lost unread**. It counts neither way.

## A sidecar grew by 5 MiB

It was no leak. I sampled `mallinfo2` in the sidecars of `larger`, through a preloaded library. Between floods one of them had 1.4 to 1.8 MiB in use for eleven minutes, while its heap stood at 4.5, then 8.1, then 4.5 MiB. glibc returns only the top of its heap, so one small allocation keeps a whole flood resident until it happens to be freed. The old record is gone, so that this was the cause there is an inference from the size of the step.

| option | |
| --- | --- |
| `malloc_trim` every 5 s | Chosen. It is one call, and leaves the allocator's fast path alone |
| mimalloc, as in the cache | Not tried. It too [keeps freed memory unless it is told](2027-01-08-a-file-of-6000.md), and would change every figure of the sidecar |

My first guess was a buffer for each of 23 connections that kept its largest size. The deframer frees its buffer after each frame.

## A slow link held sends up for over 5 s

I reproduced it by giving three fleets six cores (seed 1111317284). In the failing case both ends of all three slow links had a relay after 0.21 s. But the median send already took 2.3 s in the second before the fault. The judge excuses a late send on a starved machine only if it does become stable, and two members were dropped for lagging meanwhile. So the delay was the machine's, and nothing in the product changed.

I suspected a collapse on the narrow links, since a root writes directly to every late member. One seed settles it: `heavy-safe` had medians of 0.5 to 3.9 s for 100 s on three cores of a busy host, and mostly 50 to 300 ms in the same bouts with a core and a half idle.

## Two servers took over a minute to rejoin

I could not reproduce it. The old `status` shows learners with 3 to 5 MiB of backlog in a group whose clients lagged, which is what a donor's throttle has since been written for. With all of `heavy` on one crowded core, a killed server was ready again in 8 to 23 s at 9cd1684, and in 6 to 12 s at b8bb7256, in five and seven kills.

## `CLUSTERDOWN` after the majority was back (seed 4136747983)

This one was new. After a three-way split, servers outside the group refused 21 requests up to 0.67 s after its majority was back, although every server was ready. An outsider that believed in a minority refused at once, and asked one server every 100 ms, taking members and up to eight neighbours in turn.

| option | |
| --- | --- |
| Ask only members again | Not tried. It would still refuse on an answer that is 100 ms old, and would miss a group that has moved |
| Hold every request for 1.5 s, as for a group that is out of reach | Not tried. It delays every error by that much |
| Refuse only what arrived before the last question that was answered "minority", or after those 1.5 s | Chosen. An error now waits for a member's next answer |

A scratch bout that splits the group and then pauses a member gave 12 wrong refusals in 16 bouts before, and none in 15 after.

## Half of a view waited for `force` (seed 2979705817)

Five of a view of ten were killed, and one came back with an empty disk. The five kills took 5.5 ms, which is time for the last victims to help the survivors accept a view without the first. A member that has accepted a successor was no witness for the rule that the group has not moved, although it did count for "nothing lost". So `status` said that nothing was lost, and asked for `force`. The manual promises that half of a view recovers by itself. It was a known issue, but only for a view of two during a move.

The record has no debug log, so I aimed a scratch bout at that moment: it kills the second of four as soon as a survivor logs its acceptance, and empties the disks. The old build needed `force` in 5 bouts of 5, and the new in 0 of 7. Spacing the kills by 1.5 ms, my first try, did not hit it.

| option | |
| --- | --- |
| Excuse the wait in the check when a survivor is an acceptor | I nearly did. But a rack that loses power kills its servers milliseconds apart, and the manual makes no such exception |
| Count such members, if they never stopped | Chosen: `half_outlived_last_run` |

**Why it is safe.** If a successor was decided, one of any half accepted it last. Half of that successor answer that they never installed it, so it decided nothing. It keeps a majority of the view, and so lists one of our half. So any epoch that began from either view needed that member, which never stopped and has confirmed no other founder. Every server that any answer names must still take part. Members that resumed from a file are left out of the rule, since the model of restarts does not have it.

`spec/reconfiguration.pml` has the rule under `ACCEPTORS=1`. It holds with emptied and restored disks and with truthful orders, although such a recovery is exempt from the assumption that somebody remembers a move. One more search, `START=15 NAMED=whole DISKS=lossy CHANGES=1`, held with 5,116,383 states. Without `successor_never_runs` or `acceptor_has_one_founder` it finds two live epochs. All 607 stories passed, and so did 2,000 seeds and 600 durable ones from 55000000.

## A forced view took 7.3 s (seed 52734405)

The servers were stalled for 54 to 65% of the time. By their logs, `force` took 3.2 s to survey the fleet, and the founder installed the view 0.33 s after it had the plan. So the view came after 3.5 s. The driver then took 3.4 s to notice, since it asks the servers in turn over new TLS connections. I changed nothing: the measure errs on the strict side, and CI gives the lane cores of its own.

## The full run on one machine

It ran at d9746c09, three batches at a time, on eight cores each. Each batch was run once. [The table](outside-check.md) has the seeds and verdicts.

**It failed, in the two ways below, and gave no wrong answer in 15,917 faults.** Of the old failures, the most that a process grew was 2.4 MiB, and the longest wait for a fleet to be ready was 17 s.

Judges excused 14 of 736 cases of `paths-evict-nobody` and 4 of 295 of `slow-links` for lack of CPU, all but two in batch 2. I did not trace those. In the second round the host took up to a core from us, and I let the first round be judged on the same cores for up to five minutes. A low scheduling weight did not make that harmless: waits for a CPU were about twice as long. Judge under `chrt --idle`.

### A flood was blamed on a slow link (seed 2297911049)

In `heavy`, three of s07's links were slowed to 450 ms. Of 64 sends in the fifth second, 9 took longer than that, where 6 may. Nothing was lost.

- Both ends of all three links had a relay after 0.21 s, and kept one until the links healed.
- The bout before was `squeeze`, which queues up to 48 MiB. When the links were slowed, s06 had 45 sends waiting, the oldest for 4.9 s, and s11 had 30. Eight of the nine late sends were theirs, behind those queues. s11 was prompt again at 4.5 s, and s06 at 4.75 s.
- In the sixth second, with the links still slow, no send took over 183 ms.
- The last send from before the fault was stable 3.6 s into it. In the three heavy fleets of that round, 36 squeezes were followed by some other bout, and the same figure was 0 to 6.4 s. Ten took at least as long as this one.

So the queue was there before the fault, and drained in a usual time. s01 was also evicted at 4.55 s. Its client had been 100 to 260 ms behind the others for 2.5 s, which is [the documented rule](../docs/protocol.md#failure-detection-and-links), and the fleet was starved for most of that time.

| option | |
| --- | --- |
| Drain the load before each slow link | [Rejected before](outside-check.md#a-slow-link-behind-a-flood), since no slow link would meet a flood again |
| Excuse a sender that was overdue before the fault, and is prompt again within the 5 s | I wrote it, and this record passes it. **Its reviewer rejected it**, with a record in which nothing is stable for 5 s and one prompt send earns the excuse |
| An expected failure in the simulator | I wrote one: 200 large messages for applications that take 25 ms each. It took 5.029 s both with and without three slow links. But that is only the applications' own time, which no change to the product could cure, so I dropped it |
| Leave the judge alone, and state the limit | Chosen. A sender's messages stay in order, so they wait behind its flood. The run stands as failed |

One of the six slow links that followed a squeeze in that round failed, so this will come again. A fair replacement would keep the link slow until the flood has drained, and judge a further second then. It was not built.

### Nobody was told `BUSY`

A full run fails if a judge has no case, and `busy-had-no-effect` had none. The run at 6a68ce0 had 507,755 such errors. Since then `BUSY` has come to need a deadline, and the check set none. So **no full run could have held**, and neither the short form nor a single batch could show it, since only a whole run demands cases. `known-errors` also still accepted `BUSY` where the manual forbids it.

A new bout repeats `overload` with `CLIENT DEADLINE`, and `known-errors` now accepts `BUSY` only on such a connection. The old bout stays. A reviewer who did not write the change found it stricter. In three short runs the judge held in 78,085 cases. No full run has had that bout, and it changes what an old seed draws in a timed cache fleet.
