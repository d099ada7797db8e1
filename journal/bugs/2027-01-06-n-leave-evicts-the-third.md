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
A leaver also does not wait for a server that was evicted for lagging, or before the leave began. [A later change](2027-01-06-o-leavers-go-too-soon.md) lets a leaver that waits found an epoch.

**An independent tester tried to break the fix** with 88 rounds of SIGTERM under load, with 3 or 5 members, pauses, delay, and states of up to 250 MB. Every leave ended, and no sale was lost or doubled. The tester also found the two bugs below.

**Cost.** Such a leave takes 3 s longer if the evicted server is silent, and up to 23 s longer if it is heard and does not get back in. Under systemd, a server that hangs as it stops is killed after 90 s, and not 15 s.
While the leaver waits, its share of a cache's keys is not served (below). The fix stays, since the lost data that it prevents is worse.

## A leaver that waits keeps its keys and serves none of them

The cache now [waits before it leaves](2027-01-06-o-leaver-holds-keys-up.md), which mends the case below. The library is as described.

**How it showed.** That tester paused c for 1.2 s as a got SIGTERM, in a cache of 20 MB with a path of 12 Mbit/s to c. a stayed in the view of two for 17 s while c learnt. At b, 22 of 60 requests, reads among them, waited 10 s and got `CLUSTERDOWN`.
That happened in 3 runs of 3, at `stable` and at `committed`, and in 3 of 3 with 250 MB at a round trip of 40 ms. Nothing was lost.
**The fix caused this.** Before it, a exited in 1.1 s and was restarted, and all 60 were answered at once. So such a restart's outage has grown from about a second to the length of a snapshot, up to 20 s.

**Cause.** By reading the code: the leaver stays a member, its sends are refused and so it decides nothing, and in a view of two its keys do not move.

**Not yet tried.** A leaver could go on sending while it waits, or give its keys up first. It could also skip the wait where the application confirms only what is stable, since the wait then protects no confirmed sale.
`known_issue_a_leaver_that_waits_holds_no_keys_up` is the expected failure. It has no cache in it, and shows a member that can send nothing for over 5 s.

## Two leavers that waited for the third still halt a cache (since fixed)

**How it showed.** The same tester stopped two servers of three while the third paused for under 2.5 s. It was readmitted with everything, but the next epoch said that data may have been lost in 6 of 14 rounds. No sale was missing.
Before the fix that happened in 13 of 16, and with no pause in none of 13.

**Cause.** The second leaver resigns as soon as the third is readmitted, before the third's application has reached that view. The third then cannot swear that it is complete (`Membership::testimony`).

**Fix.** The leaver [now stays](2027-01-06-o-leavers-go-too-soon.md) until that application has taken the view.
