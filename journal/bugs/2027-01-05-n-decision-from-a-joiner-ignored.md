# A member ignored the decision that it had voted for, if only a joiner could tell it

**How it showed.** Seed 9200051243 never recovered. A member accepted a proposal that added a server, and missed the decision. Its file then changed, and the coordinator was cut off. The member and the joiner were a majority of the new view, and stayed in a minority for good.

**The cause.** A decision counts only from a server that is named by a view, a note or the file. The joiner had been named only by the file.

**The fix.** Until its view ends, a member also names the servers of the proposal that it has accepted, and of each move that it wanted or found approved when it promised. Only its own file or a majority can put a server among the latter.

**The test.** `a_member_whose_file_has_since_changed_takes_a_decision_from_the_joiners_that_it_voted_for` fails without the fix. The seed passes.

**The cost.** A server that is taken out of a file again is heeded until the flush ends.

**What is left.** A member that is to be retired may be kept on a promise alone, with a file that has never named the joiner and before it has heard the others' wishes. It then needs the new file to follow that joiner, since it cannot tell that run from one in which an outsider makes up the decision.
`known_issue_a_member_that_never_heard_of_a_move_takes_a_decision_from_its_joiners` shows it, and that the file cures it. To send the roster with the request for a promise would close it, at the cost of a change of format, and was not tried.
