# A long leave ended like a crash if its client then went

**How it showed.** In the simulator three members of five had been leaving for four seconds, while their sends got through. Their applications then went, as when a client closes its connection after `LEAVE`.
All three dropped out at once, without a view change, and the other two were left without a majority. No data was lost.

**The cause.** [P14's fix](2027-01-05-p14-leave-refuses-sends.md) made it. A leave's timeouts counted from the last send that became stable, but from the request again once the application had gone. After three seconds of leaving, that made it overdue at once.

**The fix.** That time stops when the application goes, and never moves back (`departure.rs`).

**The test.** The story `leavers_that_stop_waiting_for_their_sends_after_seconds_still_go_by_a_view_change` fails without the fix.

**The cost.** None. Such a leave still ends within three seconds of the application's going. No format changes.

## Attempts to break it

An independent reviewer read the change, and ran its story. The time stops once the application has gone, so nothing can prolong such a leave.
