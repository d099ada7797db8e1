# H13: a verdict that would have dropped too many dropped nobody

**How it showed.** Two racks of three had one working path between them, and the group carried on. Then a member crashed. No view came, and sends were neither refused nor answered.

**The cause.** Half of the view or more had direct paths to no majority, so the verdict named them all. A coordinator begins no ballot for a verdict that leaves no majority, and a member that the verdict names does not coordinate at all.

**The fix.** `Verdict::sparing_a_majority` lets off all who are only cut off if the verdict would otherwise leave no majority, and then the laggards. The crashed and the silent remain.
No reserves are chosen: the flush keeps those whom its coordinator reaches, and the next view judges afresh. With nobody dead the verdict is empty, so there is no flush for those who are only cut off.

**Tests.** `the_dead_are_dropped_though_more_are_cut_off_than_the_view_can_spare`, with each member in each place, and `the_dead_are_dropped_from_a_ring_in_which_every_member_is_cut_off` fail without the fix. Both are in the stories' `lasting_faults.rs`.

**The cost.** Such a flush waits up to a second for members that its coordinator cannot reach.

## Attempts to break it

An independent reviewer cut a fifth to two thirds of the paths at random in simulated views of 5, 6 and 8, and then had a member crash, lose power or hang. In all 159 cases in which some survivor had direct paths to a majority, a send was stable within five seconds.
Both stories fail without the fix. The review's reproduction no longer shows the bug.
