# H25: forwarded replies took memory without limit

**Found by** a model tester, on 0.2.0.

**How it showed.** 1,400 `GETEX` of one key of 1 MB, through a member that was not the owner, left 1.4 GB at every member.

**Cause.** Members keep recent changes for subscribers, and count their edits. But those were a slice of the whole decision, which holds the replies too.

**Fix.** The edits are copied, so what is counted is what is held.

**Test.** `the_changes_that_are_kept_hold_nothing_else_of_their_decision`, and the script in `tests/bugs/cache`.

**Cost.** One more copy of each decision's edits at each member. It was not timed.
