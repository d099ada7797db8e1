# A server that was being stopped refused the `force` that `status` printed

**How it showed.** An independent tester of the fixes for leavers had one server die, a second stopped with SIGTERM, and the third crash and return. The stopped server waited with the only state, and `status` printed a `force`.
That failed with "this server takes no part in the group", and the server then exited with 40 stable sends, in 5 runs of 5.

**Cause.** The library looked the group up among those that are not being left. The simulator gives orders to the protocol directly, so its stories had passed.

**Fix.** An order reaches a group that is being left too (`find_even_if_leaving`). No cost is known.

**Test.** `a_server_that_is_being_stopped_with_the_only_state_takes_a_force` runs real servers, and failed before the fix.
