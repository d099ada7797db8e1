# P240: no send became stable while views followed each other quickly

A model tester found it, and seed 62070591 of an earlier build looked the same. [Its first file](2027-01-06-n-slow-applications-under-churn.md) has an attempt that held joins back, and caused a worse hang.

**Cause.** A send of an earlier view was stable only once every application had taken the newest view. Applications that are further behind than a view lasts never do.

**Fix.** Each promise names the view before which its application has acknowledged everything. The decision carries the least of those for the members that it keeps, and for those that it drops. A sender reports what both allow, and stops counting the dropped once its own application has taken the view without them. There is no new message or timer, and no join waits.

| version | longest wait, at 150 ms an event | |
| --- | --- | --- |
| Before | unbounded: 17.7 s in a run of 20, at 100 ms | |
| Count only the kept | under 5 s in six seeds of seven | A sender heard "stable" while its view still listed a member that lacked the send. `a_member_dropped_while_paused_never_claims_the_view_that_it_finds_in_its_socket` caught that |
| Report only when the sender takes the new view | 4.5 to 6.4 s | It adds the sender's own lag |
| Count both | 4.0 to 5.1 s | Chosen. The other two paces wait under 2 s |

**Tests.** `sends_become_stable_beside_busy_applications_while_others_come_and_go` was the expected failure, and passes unchanged. Seed 91 catches the planted mistake 290. Seed 62070591 already passed before this fix, since the simulator's draws had changed, so it proves nothing.

**Cost.** A proposal has a new field, so the rule needs format 7. The simulator's groups had all run in format 6, and five seeds of seven now run in the newest.

**Left.** A send that has been applied can still wait until the next flush, or until the applications have caught up, whichever is sooner.

A model tester of the cure found that a member which joins during such views still sends nothing: 0 of 40 in 20 s. It has no share of the window until every application has taken the view before, because those may still hold all that leavers sent. The planted mistake 66 gives it one anyway. A cure needs word of each member's room, and was not tried. `core/a-joiners-sends-never-go-out-while-views-are-quick` shows that, and `known_issue_sends_become_stable_under_quick_views_in_the_first_format` shows the whole bug in format 6.
