# P13: a path that failed just before a flush cost a healthy member its place

**How it showed.** A firewall began to reject the path between the coordinator and one member, just as a third crashed. The healthy member was dropped with the dead one.

**The causes.** The refused dial made the coordinator believe that the member had crashed, and it neither waited for nor kept any member that it alone believed crashed.
And where the path dropped packets silently, earned patience put off the search for a relay until the stragglers' half second was over.

**The fix.** In a flush only a majority's word, or the member's own, shows a crash. Any other member gets the stragglers' time. A coordinator that has waited a beat for a member looks for a relay to it as if nothing had earned patience.

**The test.** `a_path_that_fails_just_before_a_flush_costs_nobody_a_place`, in the stories' `lasting_faults.rs`, plays both kinds of path at both extremes of patience, and fails without either part of the fix.

**The cost.** A real second crash inside a flush waits for a majority to report it, which is one more message delay. If the proposal comes first, it takes a second flush.

## Attempts to break it

An independent reviewer cut or rejected each direction of each path among four survivors, as the ballot began and as it was proposed. None of the 48 simulated cases lost a healthy member, and a second crash at either moment was over in 100 ms.
The story fails without the search for a relay. The review's reproduction no longer shows the bug.

A second reviewer cut, rejected or slowed one or two of the coordinator's paths at three moments of a flush, under load, among 5 and 12 members. None of the 234 simulated cases lost a healthy member.
