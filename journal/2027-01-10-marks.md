# Marks: any member answers what makes no edit

## The problem

In an on-sale nearly every request reads a seat map or loses a claim, and one thread of one owner ran them all. A forwarded request cost the owner nearly as much as one of its own. Nine members carried 390,000 a second at a depth of 16, and three carried 330,000. Yet every member has the data.

[The protocol](../docs/protocol.md#reads-at-any-member) has the rule. It came from a design with a model and a trial patch. That design had already turned down three others: a barrier at each member (about 1,600 messages a round among 40), riding on waves (an idle group has none, and a wave proves nothing unless it began after the question), and a dirty bit for each key (a seat map is always dirty). Leases were ruled out, since a pause would make an answer stale.

## Where the code differs from the design

| The design | Now | Why |
| --- | --- | --- |
| Run a request, and undo its first edit. | The engine refuses the first edit (`Call::require_owner`). | Nothing is written, so other threads can later share a frozen copy. |
| A question says whether it needs the time afresh. | No mark reads the clocks afresh. `TIME` and `EXPIRE GT` or `LT` go to the owner. | Every script and every `SET NX PX` *may* need it, so every round would have asked four clocks. A claim that loses sets no deadline. |
| Use the mark's time. | It moves on by as much as the stamp of the state's last decision is ahead of it. | A member may have applied a hold that was made after the mark. `PTTL` would then say more than the hold was given. |
| Ask again after a useless mark, or after 20 ms. | Whatever fails goes to the owner, at once or after 200 ms. | The router already has timeouts, errors and takeovers for that path. |
| Up to five members, run the member's own barrier beside its question. | Not built. | A read takes two round trips, as a forwarded one did. It is the next thing to try across zones. |
| Forward one request, and more while writes are close together. | A pipeline is split only if its edits are 32 requests apart, and the lane's connections can still get 2,048 answers a round. | By arithmetic, one connection with 1% of writes would get 100 answers for each write round, where it had got its whole window. That is a multiplexed client. |
| Skip the trial while most fail. | A connection's writes are tried only after most have made no edit. A lone one is first run on the state as it is. | So a pure writer never leaves the old path, and a winner at a quiet member waits for no mark. That last step was not timed by itself. |

Three traps were not in the design. `EVAL` leaves its script only with the server that ran it, so a member sends each script to the owner once, and never says `NOSCRIPT` itself. Only the owner keeps asking whether the fleet has a new group, so a script that lists keys goes there. And an owner can be halted alone, so it then gives no marks.

## Checks

`spec/marks.pml` holds with three writes or two changes of owner, in up to 6.4 million states, and fails without each of its 14 rules. Each rule is also a patch, `mistakes/marks-*`. The seeds catch four: three within ten seeds, and the missing wait for an opening at seed 83.
**400 seeds missed the barrier, the follower's check, the old checks and the wrong term**, which need a member and an owner that are both behind. Those and six more have stories. Two stories first passed with their mistake in place, one because the third member answered the barrier, and one because a relay told the old owner of the takeover within 40 ms.
The router cannot take a read from behind its connection's write, so that patch has a member go on past a request that it has left to the owner.

## Figures

`viewsync-load steady --spread` on a quiet machine of 32 cores. Each member has one core, and files are in memory. There were three runs of 3 s of each build, in turn. Rates are thousands a second.

| Members, connections × depth | Before | Marks |
| --- | --- | --- |
| 3, 1,920 × 1, TLS | 52, 61, 59 | 53, 54, 44 |
| 3, 384 × 16, TLS | 345, 332, 313 | 326, 328, 294 |
| 3, 384 × 128 | 403, 380, 395 | 886, 796, 817 |
| 3, 24 × 512 (not split) | 323, 365, 327 | 317, 343, 325 |
| 3, 3 × 512 (not split) | 240, 242, 239 | 232, 240, 210 |
| 3, 3 × 1 | 5.7, 5.8, 5.7 | 5.4, 5.5, 5.2 |
| 9, 3,456 × 1, TLS | 104, 110, 96 | 145, 144, 128 |
| 9, 1,152 × 16, TLS | 381, 398, 390 | 555, 541, 449 |
| 3, 384 × 16, TLS, all at the owner | 276, 257, 276 | 281, 289, 239 |
| Only writes, 3 × 1 | 3.0, 3.1, 2.8 | 2.8, 3.0, 2.8 |
| Only writes, 384 × 1 | 41, 51, 29 | 54, 40, 39 |
| 33 bulk loads | 619, 625, 564 | 623, 595, 576 |

Writers' medians are 2 to 6% lower, within ranges that overlap, so **a cost of under 5% is likely but not shown**. Three lone clients lose 5%: a read that used to share a write's round now has a barrier of its own, which is a guess at the cause.

I had expected the first two rows to rise by a third. They did not, and the members were idle for 30 to 60% of the time. The owner has clients too, and each message of a mark waited there for one of their slices of 4 ms. [Knobs](2027-01-10-marks-knobs.patch) showed it, in a second sitting, all with TLS:

| The owner's slice | 3, 1,920 × 1 | 3, 384 × 16 | 9, 3,456 × 1 | 9, 1,152 × 16 |
| --- | --- | --- | --- | --- |
| 4 ms, with marks off | 53, 47, 50 | 295, 299, 290 | | |
| 4 ms | 53, 60, 54 | 300, 306, 307 | 120, 134, 132 | 533, 511, 492 |
| 1 ms | 66, 70, 60 | 350, 319, 346 | 160, 148, 145 | 581, 520, 550 |
| 1 ms, at members too | 64, 68, 79 | 310, 350, 338 | 170, 161, 169 | 535, 642, 599 |
| **0.25 ms** | 81, 71, 75 | 332, 336, 348 | 184, 179, 213 | 654, 602, 697 |

[Short slices cost an owner's own clients an eighth or more](2027-01-09-turns.md), so one idle reader must not cause them. They now apply only while 32 connections of other members wait. **That switch was not timed**, only the knob.

## What is left

Nine members carry 1.7 to 1.8 times what they did, and are still idle for a fifth to a third of the time. The target of 6.5 times one member for eight is not shown, nor is anything among 40. `--spare-owner` is for that measurement.

Fronts remove the cause, by taking clients off the group's thread. `Haste` can then go. A front needs `Tickets` with one change: where `answer_some` runs batches, it hands over a frozen keyspace and the `Context`, in the step in which `usable_mark` holds. At the owner the frozen copy must leave out unsettled edits, as `Engine::snapshot` does. The owner's own clients still read through its rounds, and so still wait behind a write that waits for a stalled member.
