# P441: a group waited for `force`, and no server said so

The simulator's seed 150046998 found it. One member of a view of two lost its state, while the other went on feeding a learner. The learner had the newest state, so it was the next founder, and rightly waited for a dead server outside the roster.

**Cause.** A learner that is being fed reported only its donor, whatever else it waited for.

**Fix.** It does so only while it knows of a primary.

**Test.** `a_learner_whose_donor_is_in_a_minority_says_what_the_group_waits_for`, and the seed passes.

**Cost.** None. Only what a server reports has changed.
