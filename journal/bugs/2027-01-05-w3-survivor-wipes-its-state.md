# W3: survivors gave up their states before they had another

## How it showed

Three of five members crashed and restarted, so a founded an epoch alone. b had never crashed, and reset its state at the first byte of a's snapshot. a crashed during the transfer, and all 840 stable keys were gone.

## Cause

A learner's application is reset when the snapshot begins to arrive, and any number of survivors could begin at once against a view of one.

## The first fix: taking turns

`join/turns.rs`. A learner says whether it holds a state. A member that is alone in its view declines a holder while any other learner has a turn.

- A turn lasts for 2 s after the learner last applied a part, or had none to apply. So a stuck learner loses it. If that one has applied nothing, its feed is dropped, and it keeps whatever state it still has.
- A server with no state never waits, and only its first attempt keeps others waiting. So one that restarts for ever does not keep the holders out.
- A holder that sees a roster server with no state waits up to 500 ms before it asks, so that it does not win the race to the founder.

## The second fix: holding the whole snapshot

`join/stash.rs`. A survivor that learns from a lone founder keeps the snapshot's parts in an eighth of its budget, and beyond that in a second spill file. Its application is reset only once the last has come.
It needs a file of its own, since the feed mixes parts with the chunks that follow them, and a spill is a queue.

- After the reset it finishes loading even if the founder has gone.
- Meanwhile its standing gives the state that it is loading, and says that it has not joined. So recovery waits for it, and `force` is refused unless another server has as good a state.
- If the snapshot does not fit, or the disk takes nothing for 1.5 s, the attempt ends with the old state intact. The next takes the snapshot as it comes, or the server would never return. Turns still protect that one.

The same now holds for every learner that has a state, whatever the view. Until then an evicted member was reset at the first part, and was no copy if the whole view crashed during the transfer.

## Tests

`survivors::servers_with_no_state_learn_from_a_lone_founder_before_a_survivor_does` and `survivors_learn_from_a_lone_founder_one_at_a_time` crash the founder at eleven moments of the transfer, and fail without the fix.
`learners_that_are_stuck_or_never_finish_keep_a_survivor_out_only_for_a_while` holds the time limits.
`a_survivor_has_its_old_state_or_the_founders_whenever_the_founder_crashes` and `nothing_forms_anew_while_the_only_state_is_being_loaded_even_by_force` fail without the second fix.
`an_evicted_member_is_not_reset_before_it_has_the_whole_snapshot` was the expected failure for an evicted member.

## Cost

- Format: `Transfer::Relearn` is a new variant at the end.
- After a group forms anew, the survivors other than the founder are back one transfer later than before, or up to 2.5 s later behind a stuck learner. Each loads its snapshot after the transfer, and no longer during it. One that does not fit is sent twice, in part.
- An application that hangs while it loads the only state holds up recovery until it goes on, or is restarted.
- `Spill` in `viewsync-proto` has a new provided method, `for_snapshots`. A driver that leaves it out holds back only what fits in memory.
- An evicted member loads its snapshot after the transfer too, and writes all but the first 2 MiB to its disk. With no disk, up to 8 MiB of a larger snapshot is sent twice.

Three real servers at 80,000 messages a second, on four cores, with one paused for 1.5 s. These are the times from its waking to its admission, in three runs each. Every promise held, and the peak memory rose by at most 12 MiB.

| state | reset at the first part, ms | held whole, ms |
| --- | --- | --- |
| 8 MiB | 217 / 225 / 220 | 222 / 229 / 218 |
| 256 MiB | 331 / 338 / 335 | 443 / 500 / 403 |
| 900 MiB | 710 / 725 / 805 | 1,993 / 1,081 / 998 |

## The third fix: a disk that works is room enough

Two limits left a learner with no room although its disk had plenty.

- The file for a snapshot ended at 1 GiB. It may now take half of the disk's free space, if that is more. See `a_snapshot_may_take_half_of_a_large_disk` and `snapshots_go_to_a_store_of_their_own_kind`.
- In a budget below 16 MiB, the parts on their way to the disk could outgrow the stash. A part that would overshoot its memory now goes to the disk, and the donor is paused by the size of the parts.
  `a_disk_that_works_holds_any_snapshot_whatever_the_budget_and_the_parts` fails without that. The stash can then take a fifth of a budget of 4 MiB, and in a smaller one two of the three messages that promise 6 allows for queues.

With real servers under load, an evicted member held 1.5 GiB whole and was back in 2.0 s (1.1 s when it was reset at the first part). With a budget of 2 MiB it held 64 MiB, and was back in 0.7 s (0.4 s).

A learner that was itself paused for 1.5 s, while it waited for its disk, also blamed the disk. See `a_pause_of_the_whole_server_is_not_held_against_its_disk`.

## What is left

A learner whose disk is missing, broken, stuck for 1.5 s or too full, and whose snapshot does not fit in its memory, is still reset at the first part of its next attempt. If every donor then crashes, its older state is gone too.
`known_issue_a_survivor_with_no_room_is_reset_before_it_has_the_whole_snapshot` shows it.

No rule can prevent that and still let such a server rejoin. Its application holds one state at a time, promise 6 bounds the memory, and there is no disk. So on the way from the old state to the new there is a moment at which it holds neither,
and the donors may crash just then. It can only stay out, and two ways of doing so were tried.

| it keeps its state, and stays out | what happened |
| --- | --- |
| whenever it has no room | 49 of 1,000 seeds never got their roster back |
| only while it is the last copy beside a lone founder | The expected failure passed. But three stories failed that demand its return, as did 2 of 1,000 seeds, and a crash of a larger view still lost its state |

Neither was kept, since the new fault is worse than the old. The founder goes on alone, so one crash loses every sale of the new epoch, at any time until an operator acts, where the old window lasts for one transfer.
And an operator who cannot mend the disk can only restart the server, which opens that same window.

### Why no fix is possible

Take a server with a state, no disk, and a snapshot to learn that is larger than its budget. Its group runs, and nothing else fails.

1. [An evicted server rejoins by itself](../../docs/promises.md#what-is-not-promised), so in this run it ends with the new state. `a_survivor_with_no_room_for_the_whole_snapshot_rejoins_all_the_same` demands that.
2. An application holds one state, and takes a snapshot only after a `Reset`. By promise 6, less than the whole snapshot is at the server when it takes that `Reset`. So there is a moment at which the server has neither state, nor the bytes to make one.
3. Let every donor crash at that moment. Until then the two runs are the same, so the server does the same in both, and in the second the data is gone.

The argument holds however many donors there are, so a rule that waits for enough holders only asks for more crashes. The expected failure and the story in step 1 begin with the very same run, and no server can pass both for every moment of the crash.
One of the three must be given up: the rejoining, the bound, or the old state. A disk is what lifts the bound.

## Learners that filled a disk

Each snapshot's file could take half of what was free when it was made, and at least 1 GiB. So two groups that learnt at once, or one on a small disk, could fill it, and notes could not be written meanwhile.
A file now looks at the free space after each MiB. It stops if under 16 MiB is left or, beyond 1 GiB, less than its own length. That is as before for one large file, and two leave a third of the disk.
`snapshots_that_grow_side_by_side_do_not_fill_the_disk` plays that on an imaginary disk, and fails without the test of free space. The cost is that a disk with under 16 MiB free holds no snapshot or backlog. Only Linux is asked for its free space.

## Attempts to break it

An independent reviewer ran five real caches with 24 MB of state, on links of 300 Mbit/s, under buyers. In each round one member might be cut off or paused, and three were killed and restarted. Most rounds then killed the founder,
or the whole new view, while it was feeding learners. One process always outlived the round. There were 37 rounds at `stable` and 36 at `committed`, and no seat was sold twice.

**One round lost every key**, beside a survivor that had never crashed. Servers with no state go first, so the founder was no longer alone when the survivor's turn came. It was reset at the first part, and then that view was killed.
A survivor now holds the snapshot back whenever its state is from an earlier epoch. `a_survivor_outlasts_the_founder_and_all_who_have_learnt_from_it` fails without that.
The cost is that every survivor of a recovery loads its snapshot after the transfer. With that, 49 more rounds at `stable` and 48 at `committed` lost no confirmed sale.

A server that hangs while it loads the only state was reported as one whose application should be started. Acting on that would have discarded the state, so `status` and `force` now say to wait while it is `learning`.
`a_server_that_is_loading_the_only_state_is_named_and_shown_as_learning` and `advice_that_could_discard_a_state_says_to_wait_for_a_server_that_is_learning` hold that.
The review's reproduction passes. The bound on memory was only worked out, beyond what the simulator's oracle checks: kept chunks, the backlog and the stash come to a half, a quarter and an eighth of the budget.

### Every learner holds its snapshot

A second independent reviewer found that **an evicted member stayed out for as long as its disk hung**, if that began with the whole snapshot at hand. It had been reset, and a learner that is loading never gave up.
It now ends the attempt once its application has waited 1.5 s for the disk, and takes the next snapshot as it comes, but only while it sees a primary. Otherwise that disk may have the only state.
`an_evicted_member_returns_although_its_disk_hangs_with_the_snapshot_on_it` fails without the fix, and `the_only_state_is_not_given_up_for_being_on_a_disk_that_hangs` without the condition.
The cost is that such a learner falls under [What is left](#what-is-left): if the primary crashes during the second transfer, the copy on the disk is gone.

The tests of the lifted bound of 1 GiB, and of the advice to wait for a server that is `learning`, fail when those changes are taken out. The first needs more than 4 GiB free to notice. The review's reproduction passes.

These were only read. The file has no name, so a crash leaves nothing. The half of the disk is for each group, so two groups that learn at once, or two lying donors, can fill it. A write that fails frees that file, and notes are written again until they fit.
The advice on free space counted only the largest state, and now counts every group's. No fault was found in the memory of small budgets, or in the rest that a learner takes when it resigns.

### A hung disk in real processes

A third independent reviewer stopped the reads of a real server's disk, with a whole snapshot of 17 MB on it. With a primary running, the server was back in 1.9 to 4.7 s in all of 60 runs.
Two earlier runs reported one send lost, where the driver had read the states too soon after the last send. It then waited longer.

With the other servers killed, the state outlived a hang of 5 s, but [not one of 13 s](2027-01-05-n-slow-disk-drops-the-only-state.md). Random runs also showed that [a new epoch stopped a load halfway](2027-01-05-n-new-epoch-stops-a-load-halfway.md).
Both are fixed, and the review's reproduction still passes.

### The proof, and the reserve on the disk

A third independent reviewer checked [the proof](#why-no-fix-is-possible), and found it sound. It rests on two premises that are part of the design: an application holds one state at a time, and no state outlives its process, so no peer can keep the old one safe either.
An interface that loaded a snapshot beside the old state would escape it, at the price of twice the application's memory.
The test of free space was only read. A file is never shortened, and is made anew after each attempt, so what it has been allowed cannot go out of date. No fault was found.
