# H17: a slow disk prevented a view

A model tester found it. With syncs of 500 ms a durable group never ended a flush: a vote follows a sync, a ballot lasted 500 ms, and each new ballot needed a new sync.

**Fix.** A health report says that a vote is waiting for its disk, and no ballot times out while every quorum needs such a member. Later ballots and foundings get more time. Growth alone was rejected on paper, since the failed rounds would use 3 of the 5 s.

**Tests.** The stories in `slow_disks.rs` pass, and so do the four scripts in `tests/bugs/slow` that showed it, once each. The stories were not run without the fix. No fresh seeds, models or planted mistakes were run, and the cost was not timed.

**Left.** With syncs of 1 s, the first sale came 13 s after `init`. That is not traced.
