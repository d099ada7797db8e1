# Equally slow applications lost their places, or had no stable send, while others came and went

An independent tester of the fixes to links found both on real servers, whose clients took 300 ms over each reply while others left and joined. Neither loses anything. The tests are in the stories' `quick_views.rs`.

## Some of them were evicted

**How it showed.** Three of the equal clients were once dropped for lagging. In the simulator, nine applications at 300 ms an event, with one send and one leave a second, were cut down to a view of three.

**The cause.** A member counted as keeping up 300 ms after it had cleared a backlog, and a laggard goes at once beside a majority that keeps up. Equals do not finish within 300 ms of each other if one event takes that long, and a donor has an event more.

**The fix.** A member whose application has been behind does not count as keeping up for two seconds (`failure/pace.rs`). Meanwhile only the rule for busy majorities applies.

**Test.** `equal_applications_keep_their_places_though_some_clear_a_backlog_sooner` fails without the fix. Of 224 simulated runs at several paces, loads and rates of leaving, 21 lost a member before, and none does now.
The tester's script evicted somebody in 4 of 10 runs on real servers before, and in none of 10 with both fixes.

**The cost.** If an application hangs within two seconds after a majority was 100 ms behind, it goes up to two seconds later. In one such run that took 1.8 s, and 0.5 s before.

## No send became stable

**How it showed.** The tester saw 9 s without a stable send. In the simulator it lasted 52 s of a minute, although every application that stayed had applied the send.

**The cause.** A send of an earlier view is stable only once every application has taken the present view. If applications are further behind than a view lasts, that never happens, and the views are themselves what keeps them behind.

**An attempt that was undone.** A donor asked for no view on a learner's account while some application was behind and had yet to take the present view, if the view before had also ended before all had taken it. A view of two was excepted.
That cut the simulator's wait from 17.7 s to 3 s, and the wait on real servers from between 4.7 and 9.1 s to between 2.4 and 4.0 s.
But an independent tester showed that it did nothing for applications that take over 0.4 s for a reply, and that it caused a worse hang. In a view with a slow minority, it kept out the very joiners that would have let the rest evict it, and nothing was stable for 82 s.

It was later cured as [P240](2027-01-09-p240-nothing-stable-under-quick-views.md).

## Attempts to break the first fix

That tester made 25 runs beside stalling members, and every hung application went within 3 s. Five runs with equal applications evicted nobody.
Beside members that were stalled for three quarters of the time, with others coming and going, an application that took 0.6 s for a reply was still in after 50 s, where it had gone after about 10. That run was of both changes, and was not traced.

## Leads that broke no promise

- **A slow application that stayed for 7.7 s under quick views.** In 32 runs it went within 0.9 s beside idle members, and within 5 s beside members at 30 ms an event. It stayed longer only where the views kept the others behind too, which is overload, as [H3](2027-01-05-h3-hung-application-not-evicted.md) records.
- **A send that took 5.7 s** beside a member whose own large packets were lost. In 36 runs, with that member at three ranks and a leave every 50 ms to 2 s, the longest wait was 3.2 s. [A hang in such runs](2027-01-05-n-coordinator-behind-lossy-paths.md) had been mended since.
- **A joiner whose donor is the laggard of a pair** waits for that donor's backlog, which took 18 s in one run, with and without these fixes. No time is promised for a join.
