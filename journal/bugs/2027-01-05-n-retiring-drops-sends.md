# A server that was taken off the roster left its sends in doubt, with no fault

**How it showed.** In the simulator four healthy members took 50 ms over each message. One had sent 84 when an edit took it off the roster, and 47 of those ended in doubt. An edit alone should fail no request.

**The cause.** [P14's fix](2027-01-05-p14-leave-refuses-sends.md) counted a leaver's second from the last of its sends that became stable, but only if its application had asked to leave. A member that the roster retired still had one second in all.

**The fix.** Both count from the last send that became stable (`departure.rs`). A retiring member takes no new sends, so this ends.

**The tests.** The story `a_server_that_is_taken_off_the_roster_stays_while_its_sends_are_getting_through` fails without the fix. `a_server_that_is_taken_off_the_roster_goes_soon_once_its_sends_are_stuck` passes either way, and holds the bound.

**The cost.** A move waits for as long as the group needs to apply what a retiring member had sent. No format changes.

## Attempts to break it

An independent reviewer had a retiring member's client send without pause in the simulator, with applications that took 5 to 200 ms over a message, while another server kept restarting. The move was never held up for more than 7.4 s, which was its backlog.
A retiring member does take new sends during each view change, until it has heard the others' wishes again.

It broke with an edit that retires two servers. The idle one goes first, and the other's sends then become stable only when every application has reached the new view. If that took over a second, 67 of 70 ended in doubt.
Now, in a view that a step of the move began, its own application's progress towards that view counts too (`count_catching_up`). The story is `a_retiring_server_finishes_its_sends_although_another_goes_first`, which fails without that. The cost is that such a move waits for that backlog too.

A first attempt counted that progress in every view. A server that kept leaving and joining then held the move up for all of 120 s. `a_retiring_server_that_keeps_sending_goes_although_another_keeps_coming_and_going` fails with that attempt.

## Any other view change

After any other view change, a member that left or retired still waited only a second for the applications to reach the new view, and its sends were then in doubt.
Now its own application's progress counts in every view, while it has sends to finish. What bounds that is a count: it waits through eight view changes, besides the steps of a move, and after that for a second as before.
The cost is that a leave or a move can wait for the applications' backlog eight times over. No format changes.

`a_leaver_finishes_its_sends_although_another_leaves_first` was the expected failure, and has the same steps. `a_retiring_server_finishes_its_sends_although_another_leaves` failed before too.
A first attempt began the count again whenever a send became stable. A retiring member takes new sends during each view change, so `a_retiring_server_that_keeps_sending_goes_although_another_keeps_coming_and_going` failed.

That was then played 144 times, with a member that left or retired, another that left, crashed or restarted at six moments, and three speeds of the leaver's own application. Sends were in doubt in 32, in all of which that application was much the quickest.
So a leaver also waits while the view is not settled, some member says that its application is behind, and none says that it has stopped. None of the 144 then had a doubt, and the longest took 3.3 s, which was its backlog.
`a_leaver_waits_for_slower_applications_to_reach_a_new_view` fails without that, and `a_leaver_goes_soon_once_those_applications_stop` holds the bound.

A leave has to end some time, so sends are still left in doubt after a second with no sign of progress, as when one chunk takes that long to apply.

### Attempts to break the wait through view changes

**Broken and fixed: others could hold a leave up for as long as they said that they lagged.** An independent reviewer gave four applications of five 300 ms for each event, and a quarter of a second's sends. The fifth's leave took 90 s, and only the backlog bounded that.
The leaver goes by their word alone, so a member that lies could have kept it for ever, and SIGTERM with it. That word now counts for 20 s in all. `a_leaver_goes_although_those_applications_only_crawl` holds it. A lying member was not played.
The cost is that sends are left in doubt if others need longer than that to reach a new view.
