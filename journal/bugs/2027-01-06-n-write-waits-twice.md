# A write behind a read of its key waited twice for its error

**How it showed.** An independent tester of the cache's fixes paused one member of a group at `"stable"`, with `evict_after_ms = 30000`, and pipelined `GET k` and `INCR k`. The second error came after 19 s.

**Cause.** The write waits for the read, and then enters the group's other queue. Each queue kept its own note of when a request had last run out of time, so the write's did not know that the group was failing.
A partition also counted as served if its last batch had been answered, however long ago.

**Fix.** The two queues share that note. A partition counts as served only for requests that had reached the client port when it was last answered. The tester's script now gives 10.5 s.

**A needless `INDOUBT` beside it.** The same tester saw that a request was refused, and not sent, only in the last half second of its full ten, although it is given up on as much as two seconds sooner.
That outlived [the turns](2027-01-05-h5-fleet-never-recovers.md#an-attempt-to-refuse-no-modest-connection) that had shown it: a write that waited behind a slow batch could be sent a moment before it was due. Both rules now go by `Job::held_for`.

**Tests.** `a_write_behind_a_read_that_ran_out_of_time_does_not_wait_in_full_again` and `a_write_is_not_sent_just_before_it_would_be_given_up_on`. Two older tests of the queue set the note in its new place, and demand what they did.

**Cost.** Such a write gets half a second, so it is more often in doubt if its owner wakes just after that. A request that has waited at the port, or at an overloaded server, is refused up to half a second sooner.
