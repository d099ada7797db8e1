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

## Attempts to break it

An independent reviewer followed a replay of two views through each entry point. Every message was applied once and in order, and these tests stay:

- The sidecar, in three processes: `a_stalled_client_that_founds_an_epoch_is_replayed_both_views_that_it_has_missed`.
- `Owners` over sockets: `a_founder_that_is_a_view_behind_applies_the_decisions_of_both_views_once_and_in_order`. Its 600 scripted histories now also have a founder that is views behind.
- A founder that hangs at each step of the replay, beside a learner of the second view: `a_founder_that_hangs_in_the_replay_of_a_second_view_keeps_what_it_has_applied`.

The cache was not driven into such a replay, since its application cannot be stopped apart from its server. It sees only what `Owners` hands it.

A second recovery needs the founder to give up its first view before its application has taken it. One way to that was found, and was a bug of its own: [a large replay](2027-01-05-n-founder-over-its-budget.md).
By reading, the others are a split, a leave, and a direct call of `Node::resign`. After the last, the founder's state is still marked as of the first view, so a learner of the second would outrank it, in an epoch that says that data may have been lost.
Neither `Owners`, the sidecar nor the cache makes that call during a replay.
