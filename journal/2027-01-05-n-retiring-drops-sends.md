# A server that was taken off the roster left its sends in doubt, with no fault

**How it showed.** In the simulator four healthy members took 50 ms over each message. One had sent 84 when an edit took it off the roster, and 47 of those ended in doubt. An edit alone should fail no request.

**The cause.** [P14's fix](2027-01-05-p14-leave-refuses-sends.md) counted a leaver's second from the last of its sends that became stable, but only if its application had asked to leave. A member that the roster retired still had one second in all.

**The fix.** Both count from the last send that became stable (`departure.rs`). A retiring member takes no new sends, so this ends.

**The tests.** The story `a_server_that_is_taken_off_the_roster_stays_while_its_sends_are_getting_through` fails without the fix. `a_server_that_is_taken_off_the_roster_goes_soon_once_its_sends_are_stuck` passes either way, and holds the bound.

**The cost.** A move waits for as long as the group needs to apply what a retiring member had sent. No format changes.
