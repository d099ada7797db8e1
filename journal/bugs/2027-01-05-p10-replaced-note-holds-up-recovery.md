# P10: a note that later ones had replaced held up recovery

**How it showed.** A server was off while a dead one was taken off the roster. When the group later lost its majority, the whole roster was up and every file was right, yet it waited for the dead server for ever.

**The cause.** `absentees` waited for every server that any note or view named, although other answers had later notes of the same epoch.

**The fix.** Without an order, a server is not waited for if only replaced notes and views name it (`named_only_by_replaced_notes`). Only a later view of the *same epoch* replaces one, since that order needs no clock.
Such a server is still asked, and takes part if it answers. An order must still name it, since an order may rest on lost notes.

**Tests.** The story `a_note_that_later_ones_of_its_epoch_replace_does_not_keep_a_dead_server_awaited`, and `a_note_that_is_replaced_within_its_epoch_names_its_servers_only_to_an_order`. `spec/reconfiguration.pml` has the rule.

**The cost.** In the one case that W7 leaves, a stale note could by luck name a server that a forgotten move had put back on the roster, and so stop the second primary. It no longer does. The assumption in the promises says so.

## Tests that changed

- The simulator's and the model's account of the assumption leave out replaced notes in the same way. In return, the simulator's excuse now needs a note that a disk has really lost to have named the missing server.

## Attempts to break it

An independent reviewer read the rule, and found no way to break it. A later view of the same epoch proves that the earlier roster did not run last, and a server that a file or any other note names is still awaited.
The simulator's excuse is narrower than it was. 5,000 fresh seeds from 81230000 passed.
