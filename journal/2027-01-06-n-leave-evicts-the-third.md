# A leave evicted the third member, and the leaver went with the other copy

**How it showed.** An independent tester, who was trying to break [the fix for retired servers](2027-01-06-n-retired-server-drops-the-cut.md), sent SIGTERM to a, of a, b and c, at `answer_at = "committed"`, while c was behind on a path of 3 Mbit/s.
a exited after 0.6 s, and the group stopped although b and c were up. When b crashed 5 s later, most of the confirmed sales were lost, in five runs of six.

**Cause.** c's promise missed the half second that a flush gives a straggler. So the next view dropped c, and kept a to make up a majority. A leaver in a view of two resigned at once, and c had no primary to learn from.

**Fix.** A leaver remembers which servers of the roster were evicted as silent during its leave (`Departure::evicted`). It does not resign from a view of two until they are back, or its deadline has come.
An inquiry from one of them counts as a fetch does, so the limits are the same: 3 s of silence, and 20 s in all. Once c is back, an ordinary flush drops a. The flush, the wire and recovery are unchanged.
To have the flush wait longer for c was considered and not tried, since nothing is committed while it waits, and promise 5 has no room for it.

**A first attempt failed 8 of 10,000 seeds** from 9700000000. In five (such as 9700003886) both members of the view were leaving, and neither would be a donor, so a leaver that waits now feeds learners.
In three (such as 9700000295) the leaver waited for a server that had been evicted for lagging, which may be kept out for 15 s, and so broke promise 5. It no longer waits for such a server, nor if its own application has gone.

The same tester noticed that `deploy/viewsync.service` killed a server 15 s after SIGTERM, which is less than a leave may take. That file and `kubernetes.yaml` now allow 90 s.

**Tests.** `a_leaver_whose_flush_evicts_the_third_member_stays_until_that_is_back` in `retiring.rs`, and three stories beside it, for the limits and for two leavers. The first fails without the fix. The 10,000 seeds pass.
With real servers, and a path of 2 Mbit/s that became fast 4 s after the signal, c was evicted in two runs of three, rejoined, and had every sale. The build before the fix lost 94 of 102 in the one run that evicted it.

**What remains.** The tester's own case is not cured. There the path stays thin, and the load goes on, until a has exited. Of eight such runs at 2 or 3 Mbit/s, c was evicted in six. In each of those a stayed for about 24 s, c did not get back in for good, and the group stopped. Five lost sales to b's crash.
`known_issue_a_leaver_waits_for_an_evicted_member_that_is_slow_to_rejoin` shows that ending, with a pause in place of the thin path. A leave with no time limit would prevent it, but could then last for ever.
If b crashes before c has rejoined, the sales are still lost, since c learns only from a primary and a leaver founds none. `known_issue_a_leaver_outlasts_a_crash_before_the_evicted_member_is_back` shows that.
A leaver also does not wait for a server that was evicted for lagging, or before the leave began. Nobody has tried to break this fix yet.

**Cost.** Such a leave takes 3 s longer if the evicted server is silent, and up to 23 s longer if it is heard and does not get back in. Under systemd, a server that hangs as it stops is killed after 90 s, and not 15 s.
