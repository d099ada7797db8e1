# `force` passed over a learner that was loading a later snapshot

**How it showed.** An independent tester of the fixes to learners had two of five sidecars rejoin. One had loaded its snapshot and was slow. The other was loading a later one of the same view, with 200 more stable sends, when the three members were killed.
The `force` that `status` printed founded the epoch on the first, with 52 of the 200, and the second was reset to that. The epoch said that data may have been lost.

**Cause.** A learner that is loading cannot found an epoch, and `force` does not wait for applications. The rule that no order gives up a better state compared only views, although [the choice of a founder](2027-01-05-w4-founder-overwrites-a-survivor.md) also ranks the learners of one view.

**Fix.** That rule, and the two by which `force` changes the roster to keep a state, now rank learners in the same way (`Answers::progress_of`).

**Tests.** `force_waits_for_a_learner_that_is_loading_a_later_snapshot_of_the_same_view` and `force_takes_back_a_learner_that_has_more_of_the_same_view`. Without the fix both fail, and with it the tester's script no longer shows the bug.

**Cost.** Such a `force` is refused until that learner has loaded its snapshot, or has been restarted. A group also waits for `force` if the best of its learners is off the roster.
