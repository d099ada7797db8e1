# `remove` succeeded while a group's whole roster was silent and still selling

**How it showed.** An independent tester of the operator's tools moved a group, left it out of the file, and ran `remove` while the new roster could not be reached. It said that the roster was empty, and exited with 0, in four runs of four.

**Cause.** A survey asked only about groups that the file has, or that some server is on the roster of. So nobody was asked for the notes that named the new roster.

**Fix.** A command about one group always asks about that group. `remove` counts every silent server of the fleet as one that may run it.

**An attempt that failed.** At first it counted only the roster in the newest note that answered. A second tester got 0 from a server that had slept through the move. `remove_fails_while_any_server_is_silent_since_the_notes_that_answer_may_be_old` failed with that attempt.

**Test.** `remove_fails_while_the_roster_that_a_group_moved_to_is_silent` failed before the fix. The tester's script now gets 3, with the silent servers named.

**Cost.** `remove` exits with 3 whenever any server is down. As before, it deletes the notes of the servers that answer. An operator who ignores the 3, and tells `init` that the group is new, gives a false order and starts a second primary. The tester's script for that still does.
