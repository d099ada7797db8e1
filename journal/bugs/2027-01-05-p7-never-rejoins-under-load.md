# P7, in part: a server never rejoined while a moderate load lasted

**How it showed.** With a budget of 1 MiB and bursts of 40 KB every 30 ms, a restarted server stayed out until the load stopped. The simulator showed a second way, with a steady load over a long path.

**The causes.** Any burst left the learner's backlog non-empty for a moment, and it then said that it was not ready, which restarted its probation.
And if the rate times the round trip was over a 64th of the budget, the donor never found it level, though it was not far enough behind for the donor to slow down.

**The fix.** A learner stays ready if its backlog has been empty within the last 50 ms (`join/learner.rs`). The coordinator still checks that its position is within every member's history.
A donor also slows down for a learner that has been ready for half a second beyond its probation without being put forward (`join/donor.rs`).

**A wrong turn.** At first the donor slowed down for any such learner. `a_donor_does_not_slow_down_for_a_learner_that_carries_little_of_the_traffic` failed, so it now does so only for one that carries a third of the traffic, as before.

**The tests.** The stories `bursts_that_a_learner_soon_works_off_do_not_keep_it_out` and `a_learner_is_admitted_although_more_is_always_on_its_way_than_the_members_keep`. Both fail without the fix.
In the review's reproduction the server now rejoins in 0.2 s.

**The cost.** In the second case senders are slowed until the learner is admitted. In the first, a learner may be put forward while it is just too far behind, which costs a view change.

## Attempts to break it

An independent reviewer read both changes, and saw the second story fail without the donor's. The review's reproduction no longer shows the bug.

A second reviewer kept the load up over longer paths, and found that [a small window still kept a learner out](2027-01-05-n-small-windows-keep-a-learner-out.md). That is fixed, but for a budget of 1 MiB.
