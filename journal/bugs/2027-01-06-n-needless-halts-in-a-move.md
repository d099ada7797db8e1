# A view of two asks for `force` during a move, with nothing missing

**How it showed.** An independent tester of the operator's tools moved groups under load while cutting paths and losing one process at a time. In three runs a group halted with every sale still there. The manual says that half of a view forms anew by itself.

**Causes.** The logs show three, and each errs on the safe side.

1. A view of two had just been installed when one member stopped. The other's application had not been handed it, since that takes a majority. Two learners had followed their donor into it, which takes none.
   So their state counted as the most advanced, and it was off the roster. `known_issue_a_view_of_two_recovers_beside_a_learner_that_seems_to_be_ahead` shows it.
2. One member of two lost its process and its note while servers were joining. `status` said that nothing was lost, and yet asked for `force`. That is what the rules give if the survivor has accepted a successor: it can show that the successor never ran, but not that none was decided.
   By the time of a second `force` the joiners had given up, and the proof had gone with them. `known_issue_a_view_of_two_recovers_although_it_was_admitting_a_joiner` shows the wait.
3. In a view of four, the only two that knew of the next view were cut off, and one of them crashed. That is half of the view, so "may have lost" is what the rules promise. The other had been retired, and that build did not [wait for it](2027-01-06-n-retired-server-drops-the-cut.md). That run was not repeated on a build that does.

**Not fixed, and no fix was tried.** Either cure loosens a rule of recovery: the first the order of states, and the second what counts as proof that a view was the last. A mistake in either loses sales quietly or makes a second primary, and the bug costs only a `force` and a refill.

## The first is cured

A learner of a view is no better than a member of it whose application has every earlier message, and waits only for the view's majority. So such a learner no longer keeps that member from founding an epoch. The proof that nothing is lost is unchanged, and the founder fetches what the learner holds, as it would have a moment later.
At first that held for any such member. One whose application hung then founded an epoch that nobody could enter, and `a_founder_fetches_from_a_survivor_whose_rosters_do_not_name_it` failed. So its application must have caught up.
