# W3: survivors gave up their states before they had another

## How it showed

Three of five members crashed and restarted, so a founded an epoch alone. b had never crashed, and reset its state at the first byte of a's snapshot. a crashed during the transfer, and all 840 stable keys were gone.

## Cause

A learner's application is reset when the snapshot begins to arrive, and any number of survivors could begin at once against a view of one.

## Fix, which narrows the window

`join/turns.rs`. A learner says whether it holds a state. A member that is alone in its view declines a holder while any other learner has a turn.

- A turn lasts for 2 s after the learner last applied a part, or had none to apply. So a stuck learner loses it. If that one has applied nothing, its feed is dropped, and it keeps whatever state it still has.
- A server with no state never waits, and only its first attempt keeps others waiting. So one that restarts for ever does not keep the holders out.
- A holder that sees a roster server with no state waits up to 500 ms before it asks, so that it does not win the race to the founder.

## Tests

`survivors::servers_with_no_state_learn_from_a_lone_founder_before_a_survivor_does` and `survivors_learn_from_a_lone_founder_one_at_a_time` crash the founder at eleven moments of the transfer, and fail without the fix.
`learners_that_are_stuck_or_never_finish_keep_a_survivor_out_only_for_a_while` holds the time limits.

## Cost

- Format: `Transfer::Relearn` is a new variant at the end.
- After a group forms anew, the survivors other than the founder are back one transfer later than before, or up to 2.5 s later behind a stuck learner.

## What is left

If the only other survivor has nobody to go before it, it is still reset while the founder is the only copy: `known_issue_the_only_other_survivor_is_reset_before_it_has_the_whole_snapshot`.
