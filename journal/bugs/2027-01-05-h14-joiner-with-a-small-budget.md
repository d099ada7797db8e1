# H14: a joiner with a much smaller budget hung its group

**How it showed.** One of two servers was restarted with 4 MiB in place of 256, and admitted while a burst was on its way to it. Both stayed in `minority` for good.

**The cause.** A joiner must hold everything between the base and the cut, which can be a whole window of the view that ends. Nothing compared that with the joiner's own window.
The joiner took the honest cut for a peer's nonsense, and closed the connection each time that it was offered.

**The fix.** The coordinator admits a learner only if its window is at least half of the view's, which is what the joiner's limit has room for (`flush/proposal.rs`). A smaller learner still narrows the
next view's window, so the view change after that admits it. The review suggested comparing the feed with the learner's window, but the cut also holds what other members lack, which no donor knows.

**The test.** The story `a_joiner_with_a_far_smaller_budget_is_never_given_a_cut_that_it_cannot_hold`. Without the fix it fails with "a correct peer's frame was taken for malformed". The review's reproduction no longer shows the bug.

**The cost.** Such a server takes one more view change, and one more probation, to join. If it dies between the two, the window stays narrow until the next view. No format changed.

**Since then**, a donor has the window narrowed [before it feeds such a learner](2027-01-05-w4-founder-overwrites-a-survivor.md#a-learner-with-a-smaller-budget), and the coordinator's test is gone. The story is the same.

## Attempts to break it

An independent reviewer restarted a server with 1, 4, 60, 127 and 128 MiB beside two with 256, under load in the simulator. Each was in within four seconds, with at most one view more. The story fails without the fix. The review's reproduction no longer shows the bug.

A second reviewer kept the load up over longer paths, and found that [a small window still kept a learner out](2027-01-05-n-small-windows-keep-a-learner-out.md). That is fixed, but for a budget of 1 MiB.
