# A joiner could not send while views were quick

**Found by** a model tester of [P240's cure](bugs/2027-01-09-p240-nothing-stable-under-quick-views.md). With applications that took 0.12 s for each batch, and three others that kept leaving and joining, a new member was in 159 views and committed 0 of 40 sends in 20 s.

**Cause.** A stuck application keeps all that leavers sent, so each joiner's share could add to its memory without end. A joiner therefore got a share only if every application had taken the view before. That stood in for "every member has room", and was never true under such churn, although the applications held a few kilobytes.

**Fix.** Each promise says whether at most half a window waits for its author's application. A view that it has not taken adds at most the other half, since nobody gets more than an equal share of such a view. So it holds at most a window when the next view begins, which is just what having taken the view showed. The bound of a window and a half is the same.

The field is optional, and the proposal's flag keeps its number and its use, so there is no new format. While a member or the coordinator runs 0.4.0, the old rule holds for what that one reports or counts.

| option | why not |
| --- | --- |
| A share for every joiner | The planted mistake 66: each view adds to a stuck application's memory |
| Lend a joiner its donor's share | A joiner that crashes leaves it in use, so the donor could lose all of its own |
| Hold joins back until a view has been taken | [Tried before](bugs/2027-01-06-n-slow-applications-under-churn.md), and caused a hang |

**Tests.** `progress/a-joiners-sends-never-go-out-while-views-are-quick` now commits 40 of 40 in 163 views, each within 0.1 s.
`joiners_have_a_share_for_just_as_long_as_stuck_applications_have_room` replaces a story which asserted that the second view's joiner gets nothing. It has four joiners fill half a window, and the next two get nothing.

**Left.** A joiner still waits while some application is both a view and half a window (8 MiB) behind. That is flow control.
