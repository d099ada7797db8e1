# A leaver in a minority went at once, with the last copy of committed sends

**How it showed.** An independent tester of the fixes cut c off for 3 s, sent SIGTERM to a, and crashed b 0.1 s later, before any view had changed. Server a exited after a second, and all 30 committed sends were lost, in 4 runs of 4.
A cache at `answer_at = "committed"` lost 9 to 30 sales of 30. The group said that data may have been lost. [The earlier fix](2027-01-06-o-leavers-go-too-soon.md) had neither caused this nor covered it.

**Cause.** A leaver resigned as soon as it was in a minority. Only one that had seen its view end waited for a silent member.

**Fix.** A leaver in a minority awaits the silent members as it awaits an evicted one, within the same 20 s (`Departure::count_minority`). It does so only if it holds chunks that are not stable, its view has more than two members, and those that are not known to have ended are a majority.

**Tests.** `a_leaver_in_a_minority_keeps_its_sends_for_a_member_that_is_out_of_reach` fails without the fix. Two more stories beside it hold that the wait ends, and that a leaver with nothing at stake does not wait.
The tester's script kept every confirmed send in 3 runs of 3 with sidecars, and in 3 of 3 with caches. No model has a leave's deadline, so none was changed.

**Cost.** A server that was cut off under load now takes up to about 24 s to stop, since it cannot tell that from this case. The longest that a leave can take is the same, and no format changes.

**Who tried to break it.** It passed 29,000 fresh seeds. A second developer then broke it, as follows. An independent tester found the same fault, with `evict_after_ms` at 5,000 and 8,000, and none at 4,500 or less.

## The first fix failed if `evict_after_ms` was high

**How it showed.** A second developer, who had not written that fix, ran the tester's script with `evict_after_ms = 10000`. Server a exited after 5.1 s, and all 30 committed sends were lost. At 2,000 none was.

**Cause.** The wait began only once a was a minority, which takes `evict_after_ms`. The library ends a leave that has got nowhere for 5 s.

**Fix.** The 20 s also begin when so many answers are overdue that the rest are no majority, which takes about half a beat.

**Tests.** `a_leaver_keeps_its_sends_for_a_member_that_is_not_yet_found_silent` fails without it. `a_leaver_in_a_minority_can_be_forced_to_hand_its_state_on` was another attempt to break the first fix, and passed.
With c away for 10 s, the script kept all 30 sends with sidecars at 200, 10,000 and 3,600,000 ms, and with caches at 200 and 10,000 ms, in one run each. It passed 20,000 seeds from 10100000000. An independent tester then found that [a brief cut could use up the wait](2027-01-06-o-two-faults-in-a-leavers-wait.md).

**Cost.** The longer stop now applies at a high `evict_after_ms` too. With the default, a loaded cache whose two peers were paused took 26 s to stop, and groups of three and five that were stopped as a whole took 3 s at most.
