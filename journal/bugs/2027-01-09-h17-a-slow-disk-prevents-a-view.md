# H17: a slow disk prevented a view

A model tester found it. With syncs of 500 ms a durable group never ended a flush: a vote follows a sync, a ballot lasted 500 ms, and each new ballot needed a new sync.

**Fix.** A health report says that a vote is waiting for its disk, and no ballot times out while every quorum needs such a member. Later ballots and foundings get more time. Growth alone was rejected on paper, since the failed rounds would use 3 of the 5 s.

**Tests.** The stories in `slow_disks.rs` pass, and so do the four scripts in `tests/bugs/slow` that showed it, once each. Without the fix three of the four stories fail. `disks_that_are_unequally_slow_stop_nothing` passes either way.

**A test that changed.** `a_ballot_that_no_majority_promises_is_abandoned_for_a_rest` demanded that a second ballot last exactly as long as the first, which is the bug. It now demands 100 ms more, within the same 25 ms. The cure was once taken out because two fixed seeds failed beside it. They had [another cause](2027-01-09-w24-a-repeated-restore.md).

**Left.** With syncs of 1 s, the first sale came 13 s after `init`. That is not traced.
