# Two fixes for leavers each caused a fault in the wait

## A brief cut used up the wait for a silent member

**How it showed.** An independent tester of [the fix for a leaver in a minority](2027-01-06-o-leaver-in-a-minority.md) gave real sidecars slow applications, so that a's stop took 30 s, and cut a off for 0.15 s just after its SIGTERM.
After 22 s more, c was cut off for 8 s and b crashed. Server a waited 3 s and not 20, and all 30 committed sends were lost, in 4 runs of 4. The group said that data may have been lost. The second half of that fix had caused this.

**Cause.** The 20 s counted from the first moment in a leave at which answers were overdue.

**Fix.** They count from then, or from when the leaver's own sends last made progress, if that is later (`Departure::count_fetch`).

**Test.** `a_brief_cut_early_in_a_long_leave_does_not_use_up_the_wait_for_a_silent_member` fails without the fix. The tester's script now keeps all 30 sends, in 3 runs of 3.

**Cost.** A stop beside slow applications can be longer, as the last section says.

## A leaver that was forced on alone did not go

**How it showed.** Seed 10400017393, in the maintainer's run of fresh seeds, broke `recovery`. A leaver that kept the cut for silent members was forced on without them. It founded an epoch, resigned from it, and waited for them again, so each further `force` did the same.
Nothing was lost by that. [Having a leaver that is alone resign at once](2027-01-06-o-seeds-after-the-fixes-for-leavers.md) had caused it.

**Cause.** It still had the chunks of the old view, and took them to be needed, although it had given up that chain.

**Fix.** A leaver that has begun an epoch no longer stays for the cut of a view before it (`Departure::has_founded`). It still waits for the servers that answered its founding.

**Test.** `a_leaver_that_has_been_forced_on_alone_keeps_the_old_cut_no_longer` fails without the fix, as that seed and 10400339321 do. No cost is known.

## Who tried to break them

At first nobody but their author had. They passed the stories, the nine seeds that earlier fixes for leavers had failed, and 16,000 from 10500000000. No model has a leave's deadline, so none was changed or run.

## The first fix made stops longer

An independent tester then ran 161 loaded rounds of stops, and lost nothing. But with slow applications a stop that had taken 30 to 45 s was still going after 217 s.
The 20 s counted from a time that an application's progress also renews.

**An attempt that failed** counted them from when a send last did become stable. Another tester then used up the wait with a brief cut again, and lost 30 committed sends in 5 runs of 5, so that was undone.
The longer stop stays, since the loss is worse. `known_issue_a_slow_applications_progress_does_not_renew_a_leavers_wait` is the expected failure.
