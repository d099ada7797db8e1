# A server that was stopped went too soon

**How it showed.** Independent testers of the operator's tools and of the earlier fixes found these cases, which were left as known issues: see [the cut](2027-01-06-n-retired-server-drops-the-cut.md) and [the evicted third](2027-01-06-n-leave-evicts-the-third.md).
In each, a of a, b and c gets SIGTERM. The first two lose sales at `answer_at = "committed"`, while c is behind.

| case | cause | fix | real servers, before and after |
| --- | --- | --- | --- |
| b crashes as a leaves, and c pauses for 6 s | a gave a silent member only 3 s | A member of the next view that neither answers nor is known to have ended gets the 20 s of a fetch (`Departure::count_silence`). | Over 80% of the sales were lost in 3 runs of 3, and then none in 3. |
| The leave evicts c, and b crashes and is restarted after 2 s | a resigned as soon as it was a minority, and a leaver founded no epoch | A leaver that waits for an evicted server takes part in forming anew like any other (`Departure::is_going`). If it founds the epoch, it waits for the servers of the roster that answer, within the same 20 s. | Over 90% were lost in 3 runs of 3, and then none in 3. |
| b is stopped too, and c pauses for under 2.5 s | The last leaver resigned before c's application had reached their view, so c could not swear that it was complete | A leaver resigns from a view of two only once both applications have taken it, or at its deadline. | The cache halted in 8 rounds of 11, and then in none of 20. |

The rules for a new epoch and the wire are unchanged. A leaver that founds one and then runs out of time is, to the others, a founder that has crashed.

**The first version failed 2 of 4,000 seeds**, 9700002844 and 9700003276. A leaver promised a founder and never confirmed, so while it stayed no epoch could begin, even by `force`. It now confirms, as a bystander does.

**The second failed 2 of 25,000.** In 9800012487 the leaver was the only server left, and waited for silent ones, so `force` had no founder for 23 s. A leaver that waits for a silent member can now found an epoch too.
In 9800023457 a leaver founded one, and then waited for a server that had been silent all along. It now waits only for those that answer. The last version passed those four seeds, and 22,000 from 9900000000.

**Tests.** In `retiring.rs`, `a_leaver_keeps_the_cut_for_a_member_that_is_paused`, `a_leaver_that_waits_founds_the_group_anew_if_the_other_member_crashes_and_is_restarted` and `two_leavers_that_waited_for_the_third_lose_nothing` fail without the fixes.
`a_leaver_that_keeps_the_cut_holds_no_founder_up` and `a_leaver_that_keeps_the_cut_can_be_forced_to_hand_it_on` hold what the seeds found. The expected failure `a_leaver_outlasts_a_crash_before_the_evicted_member_is_back` now waits 24 s for a to go, since a stays longer.
No model has a leave's deadline, or a leaver in a recovery, so none was changed.

**Cost.** A stop can take 23 s, and not 3 s, if a majority of the next view is not seen to install it and one of its members is silent. A leaver that waits for an evicted server no longer exits at once when it becomes a minority.
A leaver in a view of two waits up to 3 s for a slow application. The longest that a leave can take is the same.

**Who tried to break it.** An independent tester attacked 3a0456d on real sidecars and caches, with 189 loaded rounds of SIGTERM beside pauses, cuts, crashes and second stops, and with 588 plain stops.
There was no unannounced loss, and the tester found the changed tests as strict as before. The tester did find an announced loss: [a leaver in a minority](2027-01-06-o-leaver-in-a-minority.md) still went at once, as it had before.
That tester also tried leavers that founded an epoch and ran out of time.

## What remains of the lost sales (open)

A committed send is held by a majority, here a and b, and only in memory. A stop must end in bounded time, since a cannot tell a pause of c from the whole group being stopped.
So if c is silent for as long as that bound, and b crashes before c is heard again, both copies end before a third can be made. No protocol can prevent that, whatever the bound: two servers of three have ended.
`known_issue_a_leaver_keeps_the_cut_for_a_member_that_is_paused_throughout_the_leave` is that case.

The other two remainders are not impossible in that sense, since c can be reached while one copy is left. But that copy is at a server with no primary, and a learner learns only from a primary.

- **b stays down until a has gone** (`known_issue_a_leaver_outlasts_a_crash_before_the_evicted_member_is_back`). a is one member of two.
- **c is back only after a has gone, and b crashes later** (`known_issue_a_leaver_waits_for_an_evicted_member_that_is_slow_to_rejoin`). b is one member of two.

In neither may the one go on alone. A successor keeps a majority of its view, and an epoch needs every member of the last view. The promises rest on those rules.
What is left is a second kind of state transfer, from a server with no primary, whose result recovery would have to rank beside members' and learners' states. That is a new mechanism in the part where added rules have caused most bugs, and it was not attempted.

**A lead that came to nothing.** The leaver's time can run out during the flush that readmits c. A story moved c's readmission across that deadline in 400 steps of 2.5 ms.
In 243 the group went on, and in 157 it formed anew once a was back, and said that nothing was lost. c had every sale in all of them. `nothing_is_lost_if_a_leave_runs_out_of_time_as_the_evicted_member_is_readmitted` keeps 20 such steps.

## Two leaves as a laggard is dropped (open)

`known_issue_two_leaves_lose_nothing_while_the_third_is_being_dropped` remains. Two attempts failed.

1. A leaver also waited for a server that was evicted for lagging during its leave. The story still failed, and so did 6 of 6,000 seeds from 9700000000.
2. It waited for such a server, or a silent one, even if that had been evicted before the leave began. The story passed, and 2 of 1,000 seeds failed (9700000295 and 9700000610).

All those seeds broke promise 5: the leaver was still a member, which sends nothing, 5 s after the faults had ended. A laggard may be kept out for 15 s, so a leaver cannot both wait for it and keep that promise. Neither change was kept.
