# The only state was taken for one of two histories

**How it showed.** Seed 9100058787 never recovered. A group had been forced back from nothing by a server whose clock was behind, and so had a new identity and a lower epoch. A learner had loaded its state, and was not yet on its roster, when the founder died.
Then a server came back with a note of the old identity, whose roster listed that learner. `status` said that there were two primaries, named one side, and no order was taken. The only way on was to discard the only state.

**The cause.** A state outranked a newer note only if its holder was on its own note's roster. But it counted as a side of a split if it was on either note's roster.

**The fix.** If every state is of one identity, and the note that would have been chosen lists one of their holders, that identity goes on (`Answers::only_history_on`). Each such case used to be refused as two histories, so no other recovery changes.
A holder that is off its own roster still needs a `force`, which `status` asks for, and which keeps the state. The model of reconfiguration has the same rule. Its quick searches end as before, but those that hold visit as many states as before, so they may not reach it.

**The test.** `the_only_state_is_no_side_of_a_split_though_a_note_of_another_identity_lists_its_holder` fails without the fix. The seed passes, with the same steps up to the recovery.

**The cost.** None is known.
