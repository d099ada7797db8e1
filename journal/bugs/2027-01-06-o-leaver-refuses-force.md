# A server that was being stopped refused the `force` that `status` printed

**How it showed.** An independent tester of the fixes for leavers had one server die, a second stopped with SIGTERM, and the third crash and return. The stopped server waited with the only state, and `status` printed a `force`.
That failed with "this server takes no part in the group", and the server then exited with 40 stable sends, in 5 runs of 5.

**Cause.** The library looked the group up among those that are not being left. The simulator gives orders to the protocol directly, so its stories had passed.

**Fix.** An order reaches a group that is being left too (`find_even_if_leaving`). No cost is known.

**Test.** `a_server_that_is_being_stopped_with_the_only_state_takes_a_force` runs real servers, and failed before the fix.

**Who tried to break it.** Another tester reran the script, which kept all 40 sends, and gave the order 3 to 19 s into a stop in nine runs. An order does not lengthen the stop, so one at 19 s with a snapshot of 4 s still lost the state, as [a founder that needs too long](2027-01-06-o-stopping-one-of-the-last-holders.md) does.
