# Tracing what was left open about failure detection

The review listed three failures that had never been traced, and some suspicions. One of them led to a bug.

## A cut of 140 to 175 ms can evict a member: no promise is broken

A view of three was played with connections that back off as TCP does: seven lengths of cut from 100 to 190 ms, each at 200 moments.

| who sends during the cut | evictions in 1,400 |
| --- | --- |
| nobody | 0 |
| everyone | 0 |
| only the others | 9: one each at 140, 150 and 160 ms, and six at 175 ms |

The one at 140 ms was traced. The member had nothing to send, so it noticed only at its next question, and would have dialled afresh 228 ms into the cut. The old connections had not yet retransmitted, so the others had truly had no answer for 200 ms.
That is the needless eviction which [the promises](../docs/promises.md#what-is-not-promised) allow, and the member began to rejoin at once. Only a *pause* of 150 ms is promised to be harmless.
The others cannot tell such a cut from a pause, so they could mend it only by dialling every paused member, which was [rejected before](2027-01-05-relays.md). The race in which one direction recovers first did not show.

## A view that kept everyone, under a dead path (seed 1674618829): not the path's doing, as far as can be told

The record is gone. It was put down to a client that was still behind with a flood, and was found lagging and then pardoned. That does happen, if the application catches up within the round trip in which the ballot begins.
Of 1,600 hangs of 450 to 650 ms, the 16 that ended in those 2 ms made a view of the same members. A wedge cannot be undone, and keeping the member is the better outcome. `a_laggard_that_catches_up_as_the_ballot_begins_keeps_its_place` plays it.

The seed was run again for three minutes on two cores, aimed at floods, dead paths and slow links. `paths-evict-nobody` held in 40 cases. The simulator's calm seeds also demand that a dead or slow path alone changes no view.

## An eviction for lagging 135 ms after a reload (seed 958457000): not seen again

A member goes for lagging only after half a second, so its lag began before `reload` returned, while the move was making views. At the time, a view's wait for its note to reach the disk counted as the application's lag.
That fits, but cannot be proved without the record. It has since been mended, and `a_member_is_not_evicted_for_lagging_while_a_view_waits_for_its_disk` holds it.

The seed was run again for three minutes on two cores, with the same two bouts on the two fleets that are edited. `reloads-take-effect` held in 708 cases, as did every other judge.

## A group with a very short timeout lowers the threshold of a stall for the others: true, and bounded

One server of three was throttled in five ways, beside a second group with a timeout of 10, 20 or 50 ms. The default group dropped a member that had crashed within 0.7 s, one that had lost power within 1.8 s, and a hung application within 2.7 s.
Without that second group the slowest were 0.2, 2.0 and 2.7 s. So stalls that are excused sooner hide nobody for longer than H2 allows.

But the same runs showed that the throttled server was itself dropped from the default group. That was [a bug](bugs/2027-01-05-n-hasty-group-evicts-from-others.md), and is mended.

## Any connection renews an installer's hope: true, and mended

See [H2](bugs/2027-01-05-h2-stalled-server-never-accuses.md), and `installers_whose_connections_come_and_go_give_up_a_cut_that_nobody_holds`.
