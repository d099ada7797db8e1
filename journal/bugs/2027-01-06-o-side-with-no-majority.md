# A side with no majority, off the other's roster, never stopped the other

**How it showed.** An independent tester of the operator's tools forced c by mistake, and replaced a and b. Those two sold 40 seats, b crashed, and the links healed. The forced side never stopped, and sold the seats again.
When the group was forced onto servers with no note, `status` said `ok`, and advised discarding a's state. [The first account](2027-01-06-n-discarding-an-unmet-side.md) has the runs.

**Cause.** A server with no majority reported a split only if the primary's roster listed it. `status` took any state of another identity for a leftover, without looking at whom the view had called gone.

**Fix.** A server whose state the primary's order left behind now reports the split from off the roster too. The primary already took that word from a server that it had called gone, and from no other outsider, so nobody gains the power to stop a group.
After a truthful order such a server has no state, or has one from a view with that order, and reports nothing.

The mirror case had the same fault: a survivor of the forced side, which the old side had replaced. It now reports the split too, and the old side takes its word once a file names it, which is the manual's way to make sides meet.
It keeps quiet if every holder of the primary's state knows its epoch to be an earlier one, since it may then be [a sleeper from between two truthful orders](2027-01-06-n-true-forces-look-like-two-primaries.md).

`status` says `two_primaries` for a survivor of either kind. If the survivor is still in its view, `status` does not wait for it to hear of the other side, except where the old side has formed anew since the order.

**An attempt that failed.** The mirror case first went by the epochs' numbers, and counted only if the primary's was the lower. The new story broke that at once, since its old side forms anew after the order.

**Tests.** `a_replaced_server_with_no_majority_stops_the_forced_side` and `a_state_that_a_force_called_gone_is_no_leftover` were the expected failures. The new ones are `a_survivor_of_another_identity_stops_the_side_that_called_it_gone`,
`a_replaced_survivor_of_the_forced_side_stops_the_other_once_a_file_names_it` and `a_side_with_no_majority_is_shown_before_it_has_heard_of_the_other`.
Three more hold that truthful orders stop nothing: `replaced_servers_that_were_gone_and_return_stop_nothing`, `a_sleeper_from_between_two_truthful_orders_stops_nothing_when_the_files_want_it_back` and `a_server_that_was_gone_and_has_no_state_but_the_primarys_is_no_side`.
The tester's script, on real processes, sold the 40 seats twice in both of its forms before the fix. Now it sells none, and `status` says `two_primaries`.

**Cost.** No format changes. A server that was only paused or cut off when it was called gone now stops the group when it returns, although it has been replaced and may have sold nothing.

**Who tried to break it.** An independent tester of the fixes gave only truthful orders to real caches, and showed that [a sleeper then stopped a healthy group](2027-01-06-o-sleeper-stops-a-healthy-group.md). That stays open, since the attempt to mend it sold seats twice.
Truthful orders in a row, with old notes and files returning, stopped nothing, and a replaced server with no majority did stop a falsely forced side.
