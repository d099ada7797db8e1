# Stopping one of the last holders lost stable sends (partly open)

**How it showed.** An independent tester of the fixes for leavers met two cases in random rounds on real servers. The group announced the loss each time.

- A founder that was stopped just after it had formed the group anew took the only state with it. That happened in 18 of 60 such rounds, and in 19 with the build before those fixes.
- A third server was paused for 5 s and dropped, a second was stopped, and the last then crashed. 99 stable sales that the third had never had were lost.

**Cause.** A leaver waited only for servers that its own leave had left behind, or that had answered a founding during that leave.

**Fix of the first case.** A founder notes who answered whether or not it is leaving, and forgets that at its next view. If it is asked to leave in between, it waits for them as it would have, had it been asked before.

**Tests.** `a_founder_that_is_stopped_hands_its_state_on_first` fails without the fix.
`a_leaver_that_is_alone_in_its_view_does_not_wait_for_its_application_to_take_it` was wrong, since its founder had to go within 100 ms beside two learners, which is the exit that loses data. It now has no learners, and keeps that limit.
Its old steps are in `a_founder_that_is_stopped_goes_in_the_end_though_its_application_is_stuck`, with a leaver's usual bound.

**Cost.** Such a stop takes as long as the transfer, and at most about 23 s. The founder then resigns from a view of two or leaves a larger one.

**Who tried to break it.** Another tester lost stable sends in 55 of 119 aimed rounds without the fix, and in none of 155 with it. It found the replaced test as strict as before, with builds that it had mutated.
It also found that a founder after `force --gone` did not wait for servers that had returned since, and lost everything in 6 runs of 6. A founder that is still alone now notes each server of the roster that asks after the group (`note_returned`).
`a_forced_founder_that_is_stopped_hands_its_state_to_those_who_have_returned` fails without that.
The state is still lost if the learners are silent for 3 s or need over 20 s, or if its only holder is stopped before it has founded. `known_issue_a_founder_that_is_stopped_waits_for_learners_that_pause` shows the first. No longer wait was attempted.

A third tester reran that script, which now kept everything in 6 runs of 6, and found no loss in 60 other rounds. But the founder still goes at once if a reload has replaced the dead servers or changed a setting, or if no application has joined at the others.
Those are open, with no further attempt: `known_issue_a_lone_founder_that_is_stopped_waits_for_the_servers_of_a_new_roster`. It also found a cost: stopping a lone forced founder, to discard its side of two primaries, now takes 23 s and not 0.2.

**The second case is open.** No wait is sure to be enough, since a stop must end and the third may stay away, and both servers that had the sales then end. A bounded wait would make it rarer, and was not attempted.
`known_issue_a_stop_and_a_crash_lose_no_stable_send_while_the_third_is_out` is the expected failure.
