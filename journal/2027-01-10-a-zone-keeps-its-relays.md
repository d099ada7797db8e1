# A zone keeps its relays

This is the cure of H602, and piece 2 of [the plan for lateness](2027-01-10-a-plan-for-lateness.md). Times are in ms. **[S]** is simulated, and **[M]** is measured on real processes.

## The bug

A model tester found it with 18 members in three zones, each behind an uplink that the load fills to 30%. After one crash the uplinks were full for good, and healthy members were evicted.
A root wrote to each late member itself. A queue makes a whole zone late, so six copies crossed where one had, and the queue could never drain.

The tests are the story `narrow_uplinks_are_soon_as_empty_after_a_crash_as_before`, the script `progress/one-crash-fills-the-links-between-zones-for-good` with `CASE=blip`, and the seeds' new *squeeze*. Mistake 102 puts the direct writes back.
The script's uplink is now 29% full before the crash and after it, and the slowest send takes 0.11 s. After the cut of 0.1 s that is 0.76 s, and the uplink ended at 35%. Neither evicted anybody [M, one run each].

## The design

| what happens | before | now |
| --- | --- | --- |
| a member is late | the root writes to it, and all branches are dealt again | it stays in its branch, and is not waited for |
| a relay is silent | the root writes to its whole branch | the next of that branch takes over, and the relay is passed over for a second |
| when that is | one timeout | one timeout if a majority has answered the same wave, and otherwise two |
| a leaf stays silent | any relay in any zone is tried, for any number of leaves | one leaf of each branch at a time. Its own zone is first, and under pressure is all |
| a member has not greeted a new view | the root writes it the backlog | the same for one in each branch. The rest get it from their relay |
| a member is slow | the root writes to it, for up to a third of the view | it is a leaf, in the flush too |
| any member's time runs out | a wave begins | only if a way has changed, or no other wave is coming |
| a far zone of up to nine | one or two relays, by rounding | one |
| the order of the root's writes | by the zones' names | far zones first |

`starved.rs` is gone. **The detours are not**, although the plan said so. In a view of up to nine they are how a dead path is passed within 10 ms, and there they replace a write and add none.
So the code is about 120 lines longer, and not shorter. No frame has changed.

It also cures the known issue *A cut relay link delays sends again and again*: the relay that takes over is kept, so the member is waited for once a second at most, and not at every other wave.

## What each part gained [S]

`lateness narrow` has a crash, a cut and a pause, with three seeds each. A run has recovered if it is calm from 6 s after the fault.

| | uplinks 30% full | half full |
| --- | --- | --- |
| these ways alone | 3 of 9: the crashes | 0 |
| with rationed padding, and a queue counted as lateness | 9 | 6 |

The last three were senders that turned to other roots, which is piece 3. With that piece, the one squeeze of 400 that had failed (seed 7300311 with 12 members) passed too.
With five of 40 frozen, 6.9 copies crossed in `uneven-roots` and 6.6 in `uneven-leaves`, against 6.4 to 9.6 before and a limit of 7 [M, one run of 12 s each, on a busy host, before slow machines were found at 5 ms].

**Wrong guesses.**

- **That a silent leaf can wait for a second timeout.** The story `…is_reached_within_twenty_hops` failed. A detour at the first timeout would add a crossing for every hiccup, and would either be kept for a second or fail again at once. So when all is calm, a late leaf has its *relay* replaced, which adds nothing. A gathering relay hides who is late anyway.
- **That a slow member is always a worse relay than any other.** A branch of a paused member and a slow one went back to the paused one after each replacement. Seed 7300466 with 12 members found that, and `a_slow_member_is_not_left_behind_a_silent_relay…` now tests it.

## Narrow cards and narrow zones: both still miss

The targets are a median of 11 and a p99.9 of 30. Other tests shared the machine for nearly every real run, so most say nothing. These are the ones in which the emulator was under 2.2 late at p99. They last 8 to 16 s with two changes of view, which makes p99.9 worse than in the scenarios' 30 s.

| [M] | median | p99.9 | copies |
| --- | --- | --- | --- |
| cards, at the start | 15.2 | 63 | 6.0 |
| cards, these ways | 16.9 | 90 | 6.0 |
| cards, and a third level | 13.8 | 46 | 3.7 |
| zones, far zones first | 12.2 | 43 | 6.1 |
| zones, with the other pieces | 12.2 | 48 | 6.1 |

The second row had other tests beside it, and the emulator was 2.1 late, against 0.3 in the third. **So it is not shown that narrow cards are no worse.** Disturbed runs of them had medians of 18 to 53, and want repeating on a quiet machine.

So I gave the simulator cards and trunks ([patch](patches/ways-deeper-tree-and-cards.patch)). It charges no CPU, and 0.35 for a hop. Each cell is the median, and then the slowest sends at a crash and at a join, with every sender told at once what is stable.

| [S], one seed | wide | 1 Gbit between zones | 2 Gbit cards |
| --- | --- | --- | --- |
| zones in the order of their names | 7.5, 24, 21 | 8.2, 30, 24 | 10.7, 41, 31 |
| **far zones first** | 7.2, 24, 19 | 8.2, 27, 23 | 9.5, 37, 30 |
| and a third level in far zones | 7.5, 22, 19 | 8.0, 26, 22 | 9.7, 38, 34 |
| and in every zone | 7.5, 25, 19 | 8.0, 24, 21 | 9.7, 31, 30 |
| far zones first, with the other pieces | 7.2, 22, 19 | 8.2, 28, 24 | 9.5, 35, 31 |
| and [an early first wave](patches/an-early-first-wave.patch) | 7.2, 22, 20 | 8.2, 26, 22 | 9.5, 33, 26 |

**Where the time goes.** One copy of the traffic takes 8% of a card of 2 Gbit. The root writes six and a relay five or six, one after another, so the last leaf has a wave almost a whole beat late. That is the median's 2 to 4.
A real crash on such cards went like this, counted from the first acceptance [M, one traced view]:

| | when |
| --- | --- |
| the crash is noticed | −8 |
| half, and all, have installed the view | 6, 7 |
| **the first wave begins**, with 232 KB | 16 |
| half, and all, have that | 25, 31 |
| the view is stable, with 615 KB unreleased | 30 |
| the backlog is down to its usual size | 47 |

The root waits 9 for the last greeting, which follows its sender's posts. Then half of each card is needed for new sends, so the backlog takes as long to drain as it took to form.

**Not taken.**

- **A third level**: one copy to each zone, whose head divides it again. It needs no new frame, and 40% fewer bytes cross. But a real hop costs 0.4 to 0.5 on every send of the calm figure, an old relay would write twelve copies, and one head of twelve copies collapsed on these cards [S]. It is the lead for those who pay for crossings.
- **An early first wave**, once a majority has greeted and there is a backlog. It gains 2 to 5 on narrow cards [S]. Its two real runs were worse than their controls, while the whole test suite ran beside them. Time it on a quiet machine first.

## The squeeze

Random seeds had no shared queue, since every deadline in them assumes a bounded hop. So the squeeze comes last in a run, and changes no earlier throw. It measures the busiest uplink under a steady load, gives each three times that, and causes one fault. The checks of safety go on, and the only deadline is its own 20 s.
