# A founder that was a view behind dropped sales that it held

**How it showed.** Once the oracle judged a recovery in which no other member survives ([W4](2027-01-05-w4-founder-overwrites-a-survivor.md#the-founder-among-learners)), seed 1521 and two of 5,000 fresh ones broke *epoch-keeps-applied*.
One member of a view of two crashed. The other had installed that view, but its application was still in the one before. A learner had applied a committed sale of the last view, and was cut off.

**The cause.** The half rule does not wait for servers outside the last view, so the member founded an epoch without the learner. It held the sale, but replayed only the view that its application was in. The learner's state was overwritten when it came back.
The epoch said that data may have been lost.

**The fix.** `recovery/remains.rs`. A founder whose application is one view short is replayed the rest of its own view, which was queued for it, and then the next, for which it fetches as usual. The half rule allows no founder that is further behind. The origin is judged as before.

**An attempt that was not kept.** The half rule could demand that the founder's application has reached the last view. That passed the same seeds, but a slow application then holds up the recovery,
and `a_founder_whose_application_lacks_what_another_entered_the_last_view_with_admits_a_loss` failed.

**The test.** `a_founder_that_is_a_view_behind_has_what_a_learner_out_of_reach_has_applied`, which fails with mistake 135. No Spin model has two views' chunks.

**The cost.** Such a founder may fetch up to a window, and its application is replayed two views' messages, as a learner's can be. No format changed.
