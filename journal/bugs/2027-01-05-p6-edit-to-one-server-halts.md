# P6, first half: an edit to a roster of one halted the group

## How it showed

A group of two was edited down to one server during a view change. Nothing crashed, yet the next epoch said that data may have been lost, at 8 of 24 timings. A cache then halts.
A graceful leave from a view of two did the same.

## Cause

A view of two cannot drop a member, so the one that goes resigns, and the other forms the group anew as a witness of that view. It resigned even if it had promised a ballot.
The other could then have accepted a successor, and so was no witness.

## Fix

A member of a view of two does not resign while it is wedged (`membership.rs`). The flush ends, and it resigns from the next view. If it has promised nothing, no ballot has a majority, and the other can accept nothing.
A leaver that is in a minority still goes at once, and any leaver goes after 3 s.

## Tests

In `rosters.rs`, `an_edit_to_a_roster_of_one_loses_nothing_during_a_view_change`, which is the review's reproduction, `an_edit_to_a_roster_of_one_that_is_taken_back_loses_nothing_during_a_view_change`
and `a_member_of_two_that_leaves_during_a_view_change_loses_nothing`. Each fails at 8 of 24 timings without the fix.

## Cost

Such a member goes one view change later.

## What is left

The second half of P6, in which one crash halts a group of three while a joiner is being admitted, has another cause, and this does not touch it.

## Attempts to break it

An independent reviewer read the rule against a `Prepare` that crosses the resignation, and found no fault. In a story, two members of three left gracefully, 0 to 11 ms and 20 ms apart, while the last one's application was behind, and then came back.
No epoch said that data may have been lost. By the code, one would say so if that application had still not reached the last view when both were back, since no witness would then be complete. That was not run.
