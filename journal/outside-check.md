# The outside check

The simulator and the lab were written by people who knew the code. [`check/`](../check/README.md) was written, and later
reviewed, from the documents alone. This file lists its long runs, the failed ones included.

To add one, run the ten parts on eight cores each, and then `check/run full --merge DIR... --publish`. Then add a row here. The short runs of 0.4.0 are in [its last check](2027-01-10-the-last-check.md#the-outside-check).

| commit | seed | what | faults | verdict |
| --- | --- | --- | --- | --- |
| a70bcde | 422702016 | full, 30 minutes | 4,378 | **failed**: `origins`, once in 543 new epochs. The other judges and the audit held |
| a70bcde | | the same record, with the stricter judges of 66e5442 | | **failed**: that, and `connections-last`. `pipelines-in-order` had no case, as the record did not yet name connections |
| c2e9c00 | 1499533140 | the two cache fleets, 10 minutes | 655 | held, though the bug below was still there |
| 14c7568 | 664582668 | `small` and the two cache fleets, 7 minutes | 681 | held. Too short to show that the bug is gone |
| 4fef5bf | 422702016 | `small` alone, with the failed run's seed and bouts, 30 minutes | 883 | held, over 303 new epochs |
| 4fef5bf | 376484419 | six fleets, with four new bouts, 5 minutes | 728 | held |
| 1145585 | 746922778 | short, with a fifth new bout | | **failed**: `doubts`, once |
| efa2117 | 718099669 | `slow_survivor`, `squeeze` and `lose_client` only, on `small` and `tight`, 4 minutes | 349 | **failed**: `doubts`, once |
| 1c6343f | the last two | the same two runs, and 4 minutes of `slow_survivor` alone | | held |
| 1c6343f | 3053559724 | full, six fleets, 30 minutes | 6,056 | **held**: every judge, and the audit. It was run once |
| 3671b26 | 2340826529 | full, six fleets, 30 minutes, after the last fixes | 6,695 | **held**: every judge, and the audit. It was run once |
| 689ec5a, 3649f07 | | four trials of 2 to 6 minutes, while grids, slow links and overload were added | | held, once `known-errors` had been told of `BUSY` |
| e480e88 | 3717482024 | full, eight fleets, 30 minutes, with grids, slow links and overload | 6,836 | **failed**: `slow-links`, [once in 228](#a-slow-link-behind-a-flood). The other judges and the audit held. It was run once |
| e480e88 | 3490809221 | to find the cause: `flood` and `slow_link` in turn, on the grid fleets, 6 minutes | 84 slow links | **failed**: `slow-links`, twice, once for a second reason |
| e480e88 | 2170380410 | the same, with the load drained before each slow link | 82 slow links | held |
| d2948b1 | 3717482024 | full, eight fleets, 30 minutes, with the failed run's seed, bouts and judges | 7,190 | **held**: every judge, and the audit. It was run once. 8dc48bb came after it |
| 6d4180c | 3717482024 | after 8dc48bb: `large`, `larger` and the two grid fleets, 4 minutes | 340 | held, with an end dropped in all 17 cases of `slow-links`. Too short for `no-creep` |
| 8dc48bb | 2235875220 | all eight fleets, but 15 minutes, on 12 saturated cores | 3,165 | held: every judge, and the audit. It was run once. **Too thin to count as a full run** |
| 6ddc072 | 1321002864 | short: `small` and `cache-small`, started by `init` | 61 | held |
| 6ddc072 | 889300795 | short: `operated` | 3 | **failed**: a hang, [finding 1](2027-01-04-checking-the-operator.md#what-it-found) |
| 6ddc072, 096fcc2 | | 49 trials of one new bout each, played three times | | 40 held. The others **failed** on findings 2 and 3, on commands that were not yet written, or on mistakes in the new bouts |
| 6ddc072 | 1439305731 | `small`, `cache-small` and `tight`, 4 minutes | 302 | held |
| 096fcc2 | 2066909396 | `large` and `cache-large`, 4 minutes | 302 | held |
| 096fcc2 | 1889009173 | the two operated fleets, 5 minutes | 115 | **failed**: findings 1 and 2, commands that were not yet written, and two mistakes in the new bouts |
| 57972dc | 2429991709 | short, 3 minutes | 121 | **failed**: finding 4 |
| 0b10ae2 | | 24 trials of one new bout each, played three times | | held |
| 0b10ae2 | 1790785631 | the two operated fleets, 4 minutes | 79 | **failed**: findings 4, 5 and 6 |
| 49045dc | 3021661840 | the same, 3 minutes | 57 | **failed**: findings 4 and 7 |
| 49045dc | 27498392 | the same, 3 minutes | 29 | **failed**: findings 5 and 8 |
| 49045dc | 1215173969 | short, eight fleets at once on two cores, 5 minutes | 149 | **failed**: findings 4, 7 and 9, and an overloading client that had not finished in 30 s |
| 93fa97f | 507238362 | short, on two cores, 4 minutes | 145 | **failed**: finding 7 |
| 93fa97f | 1417214603 | the two operated fleets, 4 minutes | 59 | **failed**: findings 7, 8 and 10 |
| 93fa97f | 3150402717 | `operated`, 4 minutes | 49 | **failed**: finding 5 |
| 93fa97f | 2921201391 | the two operated fleets, with two servers spared from the start, 4 minutes | 99 | **failed**: finding 5 |
| 653790d | 3886602277 | `grid` and `larger`, 3 minutes | 149 | held |
| 697a465 | 507238362 | short, on two cores, after the fix for finding 7, 4 minutes | 147 | held |
| 697a465 | 3021661840 | `cache-small` and `cache-operated`, 4 minutes | 186 | held |
| e623346 | 27498392 | the two operated fleets, after fixes for findings 5, 6, 8, 9 and 10, 3 minutes | 98 | held |
| 9d0eeae | 104668362 | full, 30 minutes, while the simulator had 14 of the 32 cores | 7,328 | **failed**: three hangs, and no wrong answer. [They are open](2027-01-04-checking-the-operator.md#the-first-full-run) |
| e623346 | 1417214603 | the same, 3 minutes | 91 | held |
| e623346 | 1790785631 | the same, 4 minutes | 93 | **failed**: finding 11 |
| 20cf238 | 1215173969 | the check of 49045dc: eight fleets at once on two cores | | held |
| before 6dca192 | 2079974239 | short, with [the bouts for recovery](2027-01-05-checking-recovery.md), on a build that was half changed | 196 | **failed**: an old note overruled `halt`, and seats were sold twice |
| 6dca192 | 4207713813 | `old_on_loss`, twice | | held |
| 6dca192 | 1215173969 | crowded, on two cores | 151 | **failed**: `exit-codes`, since [a full disk did not stay full](2027-01-05-checking-recovery.md#seed-1215173969) |
| 6dca192 | 1471005513 | the two operated fleets, 4 minutes | 150 | **failed**: the same |
| bf91c6b | 1215173969 | crowded, on two cores, with disks that stay full | 157 | held |
| bf91c6b | 3351902860 | `small` and the two operated fleets, 5 minutes | 269 | held |
| bf91c6b | 4235726959 | twelve bouts of recovery on the two operated fleets, 5 minutes | 164 | held |
| dcec508 | 795962255 | short, on two cores, 3 minutes | 201 | **failed**: `refusals`, [once](2027-01-05-checking-recovery.md#what-it-found) |
| dcec508 | 958457000 | `undo_edit` and `replace_all` on three fleets and two cores, 3 minutes | | **failed**: `reloads-take-effect`, once. `refusals` held |
| ecafa40 | 3460683607 | full, fourteen fleets, 30 minutes, with committed sends, relays and the 200 ms timeout | 9,763 | **failed**: [four judges of progress](#the-first-full-run-with-relays). Every judge of safety held, and so did the audit. It was run once |
| before 695aced | 2881488865 | `break_forwarding` alone, tightened, on two cache fleets, 45 s | 33 | held |
| 695aced | 3609744852 | full, fourteen fleets, 30 minutes, with waves and the owners of keys | 9,473, and 348 in `heavy` | **failed**: [the driver of `heavy` crashed](#a-driver-that-read-half-a-line) after 18 minutes. In the other thirteen fleets every judge held, and so did the audit. It was run once |
| 8fbac23 | 4161466445 | full, fourteen fleets, 30 minutes, with the driver mended | 10,009 | **failed**: `slow-links`, [once in 306](#all-fourteen-fleets-with-owners-of-keys). Every other judge held, and so did the audit. It was run once |
| 273bfce | 619647531 | full, fifteen fleets, 30 minutes on 18 saturated cores, after the review's fixes | 8,607 | **failed**: [four faults of the driver, and `slow-links` once in 209](2027-01-05-the-full-check-after-the-fixes.md). Every judge of safety held, and so did the audit. It was run once |
| 273bfce | 554718535 | `power_loss_after_reload` and `replace_one` on the two operated fleets, with the driver mended, 3 minutes | | held |
| 273bfce | 188465120 | `lose_client` on `small`, 3 minutes | | held, but never ended both clients of the group of two |
| 273bfce | 3095023236 | the same, altered to end just those two, 90 s | | Each of 11 orders brought a view in time. The audit refused to rule on the two groups that had met no fault |
| 273bfce | 3169556773 | `cache-joins` and `cache-operated`, 8 minutes on two cores | 617 | held |
| 273bfce | 619647531 | `heavy` alone, 15 minutes on two cores, which starved it | 247 | **failed**: `recovery`, whose judge [was wrong](2027-01-05-the-full-check-after-the-fixes.md#a-cut-that-left-a-group-whole). Judged again with the change, the record holds |
| 6a68ce0 | 3582895696 | full, fifteen fleets, 30 minutes on 18 saturated cores | 7,039 | **failed**: [`no-creep`, `probes` and `slow-links`](2027-01-06-the-last-look.md#the-full-outside-check), none of them traced. Every judge of safety held, and so did the audit. It was run once |
| 2fdcd870 | 1111317284 | `larger` and two heavy fleets on six cores, three kinds of bout, 3 minutes | 160 | **failed**: [`slow-links`, once, on a starved fleet](2027-01-08-making-the-outside-check-hold.md) |
| b8bb7256 | | `larger`, `heavy` and `ordered-durable` on six cores, beside builds | | stopped after 2 minutes, since `heavy` was starved. Not judged |
| b8bb7256 | 2506692636 | `larger`, 30 minutes on three cores | 522 | held |
| b8bb7256 | 485414728, 989942580 twice, 3569429760 | one heavy fleet at a time, on one to four cores, 40 s to 3 minutes | 105 | held |
| b8bb7256 | 4136747983 | `cache-operated`, 20 minutes | 259 | **failed**: [`view-changes-only-delay`, 21 requests](2027-01-08-making-the-outside-check-hold.md) |
| b8bb7256 | 4028609719 | `cache-small`, 20 minutes | 469 | held |
| b8bb7256 | 2523977579, 2291246837, 1150210222, 3155309011 | `ordered`, `ordered-durable` and `cache-durable` for 13 minutes, and `durable` for 7 | 1,615 | held |
| 1987c4bc | | 10 s of each part, to try seven machines | | **failed** in two parts (1978848198, 2779148540): the auditor declines a group that has met no fault |
| 1987c4bc | | full, on seven borrowed machines | | **unknown**: [lost before it was read](2027-01-08-making-the-outside-check-hold.md#enough-cpu-for-every-fleet) |
| d9746c09 | 4011283081 | full, batch 1: `heavy-larger`, `tight`, `cache-stops` | 2,371 | held |
| d9746c09 | 2297911049 | full, batch 3: `heavy`, `operated`, `ordered-durable` | 2,511 | **failed**: `slow-links`, [once, behind a flood](2027-01-08-making-the-outside-check-hold.md#a-flood-was-blamed-on-a-slow-link-seed-2297911049) |
| d9746c09 | 1094896691 | full, batch 4: `heavy-safe`, `cache-operated`, `stops` | 2,202 | held |
| d9746c09 | 2804638572 | full, batch 2: `heavy-larger-safe`, `quiet`, `cache-durable` | 2,244 | held |
| d9746c09 | 1979511699 | full, batch 5: `larger`, `cache-large`, `patient` | 1,792 | held |
| d9746c09 | 1611344744 | full, batch 6: `small`, `cache-small`, `durable` | 2,622 | held |
| d9746c09 | 2377288091 | full, batch 7: `large`, `ordered`, `cache-joins` | 2,175 | held |
| d9746c09 | | **those seven, merged**: 21 fleets, 30 minutes each | 15,917 | **failed**: `slow-links`, once in 291, and [`busy-had-no-effect` had no case](2027-01-08-making-the-outside-check-hold.md#nobody-was-told-busy). Every other judge held, and so did the audit. It was run once |
| 0fdf057d | 3215290689, 3253855271 | `cache-stops` and `cache-small`, 13 minutes | 763 | held |
| 0fdf057d | 2434765205, 487725646 | the new bout with a deadline alone, on `cache-small` for 30 s and `cache-large` for 7 minutes | 139 | held |
| 0fdf057d | 83766258 | `cache-small`, with that bout in its deck, 8 minutes | 183 | held |
| 0fdf057d | 3215290689, 3253855271, 487725646 | `cache-durable`, `cache-joins` and `cache-small`, which came next in three of those runs | | stopped after 3 minutes, to free the cores. Not judged |
| a05df944 | 4264184256, 4077274663 | after the last changes to waves, logs and the reply cache: `heavy-safe`, `cache-operated` and `cache-durable`, 15 minutes | 1,127 | held. In one of 7 slow links an end was twice evicted for lagging, and sends took up to 1.4 s. The fleet was starved nearly throughout it, so the judges excuse that |

## All fourteen fleets, with owners of keys

**The failure is open.** In `heavy`, s07's links to s04, s06 and s11 were slowed to 450 ms, and nobody was dropped. Of the 75 sends in the fifth second, 37 took 450 ms or more to become stable, and the slowest took 2.7 s.
Fewer than one in ten may. The fault began 1.4 s after a `stuck_group` flood had ended, and 0.6 s after a brief three-way split. Sends from the second *before* it took 5.2 s at the median, and the longest wait fell with each second.
So the group was still working through a backlog, as it was [once before](#a-slow-link-behind-a-flood). The record cannot show how much the slow links added, and that time there was a second cause in the servers.
The machine's load was 50 to 73 on 32 cores, and a server waited 102 ms for a CPU during the fault. No answer was wrong.

**Two changes to the check were reviewed**, by someone who wrote neither. 25d05a2 is right: on a scratch file the old loop yields the rest of a half-written line, and the new one stops before it. No judge changes.
The tightening of `break_forwarding` (805fe07) only takes an excuse away, so it is stricter. It leaves three gaps. A bystander's eviction fails nothing unless a request also fails, an eviction that comes after the watch is still excused,
and bouts that this judge leaves out do not count towards the limit of a tenth. It left none out in this run or the one before.

**The cache says `LOADING` more often because it now gives up after 3 s, where it waited 10 s.** All 26,889 in `cache-operated` at 695aced came before `init`, or in twelve kinds of bout that take a group down for several seconds.
`routine_init` had 10,095 and `retired_state` 5,170. Only 111 came within a second after another request for that group had been served or told `HALTED`: 109 within 170 ms of the group's return, and two at a server whose cut had just healed,
as half of that group restarted. Neither the cache's promises nor the library's forbid any of this. But 117 said "has not caught up" after only 1.5 to 3 s, which is sooner than [the table of errors](../docs/cache.md#commands) says. This run had 29,054 in all.

## A driver that read half a line

The driver of a heavy fleet follows the servers' logs to learn their route. It skipped a last line that had no end yet, but read on, so the rest of that line could come as a line of its own, which is not JSON.
That fits the error, every line in the logs is whole, and the same loop does it on a scratch file. The fault is the check's. The fleet's servers and clients died with the driver, just after a bout had mended.

The run then stopped without judging. Its `run.json` was written by hand, and the other thirteen fleets were judged from their record with the judges unchanged. They meet every demand on a full run's size, and theirs are the published figures.
The four judges that broke in the run before all held, on a machine whose load was 40 to 85.

A copy of the record of `heavy` was judged too, with an end added at the crash. **Eight judges break on it**: `protocol`, `same-messages`, `every-send-answered` and `committed-is-delivered`, and the audit's `final-deliveries`,
`committed`, `no-lost-sends` and `no-crash`. Every case that they print is a client that stops at the crash, or a message of the last view, which was cut off under load. They print all their cases but for `no-crash`, which prints 8 of 35.
The three unanswered sends were made in the last 50 ms. No other judge broke. That is no pass for this fleet, and **no full run of all fourteen has yet held on this design.**

The cache gave `LOADING` 28,717 times, against 406 in the run before, and 26,889 of those were in `cache-operated`. No judge forbids it there, and [the cause is a shorter wait](#all-fourteen-fleets-with-owners-of-keys).

## The first full run with relays

None of these is mended yet. The machine was saturated throughout: the check had 21 cores for five minutes and then all 32, with other work beside it at a lower priority.

| judge | cases | what happened |
| --- | --- | --- |
| `flushes-only-delay` | 20 sends of 944,575, in at least two bouts | In `tight`, a cut had just healed, and s02 still reached s03 through s05, which is outside their group of three. Then s01 was cut off. An outsider counts towards no majority, so both were in a minority for about a tenth of a second, until the direct path was tried again. Sends were in doubt, and then stable. In `heavy-larger-safe`, a send was refused at a member that had been dropped for lagging during another's kill |
| `paths-evict-nobody` | 1 of 742 | In `tight`, the path from s02 to s01 was slowed 0.4 s after a cut between s01 and s03 had healed. That pair was probably still relayed by s02, which would make both of s01's connections slow. It was dropped |
| `slow-links` | 2 of 296 | Both were in heavy fleets, where sends were still late 5 s into the fault. Starvation is likely and not proved |
| `cache-keeps-going` | 99 of 333,250 | Requests waited over 5 s while one server was harmed. It failed 357 times in the run before |

The first two seem to share a cause: **a path that has healed stays relayed for up to a second.** Trying the direct path at once whenever a relayed peer is overdue, or is needed for a majority, should cure both.

## "Nothing lost", with 17 messages missing

In a group of three, s06 vanished while s07's client was slow. s05 installed the view of two, with its own messages up to
3,106 in its state, and passed barriers there. Then it was killed. s07's client had got only to 3,089, and founded the next
epoch as `nothing-lost`.

**The first diagnosis was wrong.** None of the 17 had been reported stable (the last was 3,064), and the promise then spoke only of
stable messages. So the judge was blamed, and narrowed (89d9fae). But an application naturally trusts the state that it enters a view
with, and the cache did: it could confirm a sale from that state, which a slow founder then dropped without a halt. That is a quiet
double sale, and it was reproduced. The judge was put back (1ecbb46), such a founder now says `may-have-lost` (d0457b1), the cache shows
nothing from an earlier view until a message of the new one is stable (f0c0517), and the promise says more.

The cache fleets never showed it: they cannot make the cache's application slow. The audit passed it too.
Before calling a judge too strict, ask whether an application would assume what the judge assumes.

One case in 30 minutes is too rare to show that a fix works, so a bout now aims at it (`slow_survivor`). Played alone, it broke `origins` three
times in 84 s at a70bcde, and never at 1c6343f, where 99 founders were a view behind.

## In doubt, with no word of a minority

The same bout found a second bug. In a view of two, s03 was killed while s01's client was slow. The client read "in doubt" for a send, then "stable",
then `excluded`, and never `minority`: outcomes overtake other events, and the exclusion threw away the unread `minority`. Each answer was true,
but the application was never told why it had got them.

**Again the judge was blamed first**, and a replacement was written that took the driver's word for the minority. Its reviewer rejected it and
fixed the system (1c6343f): an unread minority now survives the exclusion, and comes just before it. The judge is unchanged. Two failures in about 60 such
bouts became none in about 140, which alone would be thin; the simulator fails at seeds 68, 84 and 385 without the fix.

## 153 requests lost by "a server that nobody had ended"

Here the judge was wrong, on its first use. A cache server took 3 s to exit after SIGTERM, and the judge took the fault to be over when
the driver began to wait for that. It now allows a connection to break until the server is restarted (c2e9c00, reviewed by someone else), and
holds on the same record.

## A slow link behind a flood

In the safe group of 14, three of s06's links took 400 ms for six seconds, and nobody was dropped. `slow-links` then demands that nine in ten of the fifth second's sends
be stable within 400 ms, and 12 were not. Ten were s07's (1.4 to 2.0 s) and two s12's (0.65 s). The other twelve members' all took 148 to 332 ms, much as in the second before the fault.

The bout before was a flood, whose backlog nothing waits for. s07 was still working through one: sends that it made *before* the link was slowed waited 6.1 s, and each later one less. So the
record points at the bout, which began on a busy group, and not at the servers. It cannot show that the slow link added nothing to that wait. No answer was wrong.

A judge has been blamed wrongly twice above, so the run stands as failed, and the judge is unchanged. The cure that was proposed was to drain the load first, as `stuck_group` does.

**Aiming at it found a second cause, which is in the servers.** With those two bouts played in turn, one failure was the same backlog. In the other there was none: a grid of 14 answered in about 30 ms
for 3.2 s after s04's links were slowed. Then, presumably on a new layout, four members' sends began to take 0.3 to 1.5 s. The ends logged that they had lost touch at 4.5 s, and s04 was dropped at 6.0 s, though the
same servers had said so for their other group at 1.7 s. So a group seems to time a slow link only from when it uses it, which [the protocol](../docs/protocol.md#failure-detection-and-links) does not say. It cost time
and no answer. Draining would not cure it.

**The drain was rejected by its reviewer, and the servers were fixed** (d2948b1). The backlog was real, but the first failure also had the second cause: the safe group never called the link slow,
while the same servers' other group dropped s06 at 3.3 s. A dropped end passes whatever the backlog. And the drain was not as strict, since no slow link would have met a flooded group again.
With the check unchanged and the same seed, an end was dropped in all 234 cases, against 144 of 228 before.

That fix cost an idle fleet 60% more CPU, so 8dc48bb times unused links only under steady traffic. **No full run has been made since that change.**
Half of one held, with the check unchanged: an end was dropped in all 107 slow links. It met every demand on a full run but its length, and printed `ok` only because `--seconds` waives those demands.
That is too few cases to rule out a failure as rare as the one in 228, and no server lived more than 14 minutes. The fleets are always under load, so the check says nothing of a slow link in an idle group.

## Creep

Ten servers lived for 25 minutes of the first full run. Between the second and last quarters, descriptors grew by at most 1 and disk by 1 byte.
Resident memory grew by at most 3.2 MiB, against a limit of 4: one sidecar stepped from 12.8 to 15.7 MiB halfway, and ended at 16.0.
The others ended within 0.7 MiB of where they stood after five minutes, eight of the nine above it. So a leak of a MiB or two an
hour is not ruled out. No group's gauge passed 3.3 of its 8 MiB, so the run shows that the budget is kept, not what happens at its edge.
At 1c6343f twelve servers lived as long, and the most that any grew was 1.3 MiB, one descriptor and no disk.
At e480e88 the most was 3.6 MiB, near the limit, in a sidecar whose four quarters stood at 14.1, 11.2, 14.5 and 14.8.
At d2948b1 it was 2.1 MiB.

## What a second reading added

These faults would have passed, and now have judges (66e5442): refusing tied sends or barriers at will; reporting a minority or a doubt at
each flush; never following `pending` with an outcome; a `first-start` on disks that were emptied long before; keys that never expire; a halted
group that answers; pipelined commands out of order; clients dropped for no reason; a missing memory gauge; and a full run in which a judge had no case.

The judges were also tried on real servers with planted mistakes, one short run of one fleet each, at c2e9c00:

| mistake | caught by |
| --- | --- |
| the cache without its barrier | `counted-exactly-once` once, `minority-errs` twice |
| counting held as stable | `stable-means-saved`, 2,211 of 5,362 |
| a tied send goes out in the next view | `tied-sends`, 11 of 1,332 |

## What a third reading added

| bout | what it showed, in short runs of that bout |
| --- | --- |
| `stuck_group`, with the judge `groups-apart` | Other groups answered within 216 ms. A first draft saw 2.8 s, from the group's own flood in the bout before, so the load is now drained first |
| `squeeze`, and the fleet `tight` | The gauge reached 2.5 MiB of a 1 MiB budget, where 3 are allowed; 2.5 of 2; 3.0 of 4; and 6.0 of 8. So a small budget really is overshot, as documented |
| `restart_while_halted` | No answer from a halted group, through 124 restarts |
| `break_forwarding` | Each write happened once, through 107 silences and resets. Three were `INDOUBT`, after 10 s of such faults back to back |

None of these four has been tried on a server with a planted mistake.

## The audits on 100 machines

**The first** passed only once each machine's measured offset was taken off its times. As a method this corrects the input,
and loosens nothing: a history must be on one clock, the record and the 100 ms allowance were the same, and a message that arrives intact before it was sent
can only be a clock's fault. Raising the allowance would have been a loosening.

But the result could not be verified, since the history, the offsets and the script were not kept. The offsets were measured once, afterwards, and the 77
reports at 20 ms are unexplained. And 100 ms is longer than a typical send takes to become stable, so an early "stable" would mostly have passed. That every
survivor delivered each stable message needs no clock, and stands.

**[The second](machines-with-trees.md)**, at 4fef5bf, had its clocks set beforehand (they were within -11.7 and +6.5 ms afterwards), an allowance of 50 ms that was
named in advance, and no shifted times. It was audited again here, from the same 3.3 million deliveries. As first recorded it **breaks `minority-detected` four
times**, and nothing else. One partition took up to 1.6 s to heal, the record dates a heal at its end, and four members said `primary` 0.44 to 0.58 s into it.

That record is wrong, and the history itself shows it: messages crossed the cut from 1.0 s, and servers heard of their exclusion from 0.48 s. Nobody said `primary`
in the 3 s before the heal began. With each heal dated at its start, and the same process files, every promise holds, also with only 20 ms between clocks.
But that second record is not as strict by itself, since it leaves 1,382 calm periods for `recovery` to judge, against 1,580. So both count: `minority-detected`
holds on the second, with the same 265 cases, and the rest hold on both. `minority-stable` had no case.
