# `reload` exited with 0 when every server of a moving group fell silent

**How it showed.** An independent tester of [the fixes to `reload`](2027-01-06-n-reload-and-departing-notes.md) dropped the operator's link to the old servers while the command waited for a move. It exited with 0 although the group had not moved, five times of five.
An operator who then stopped the old servers lost the group's data.

**Cause.** A group that no answering server remembers was taken for one that has not started, which needs no waiting.

**Fix.** That now holds only if no server has been seen to remember it since the command began.

**Test.** `reload_fails_if_every_server_that_remembers_a_group_falls_silent_before_its_move` fails without the fix, and the tester's script now gets exit code 3.

**Cost.** None.

## Two more ways

Another independent tester found that the fix held for its own cases, and that `reload` could still exit with 0 too early, [five times of five each](../2027-01-06-the-promises-checked-again.md#the-promises-at-7d59187).

- **No server answered the dry run, and all then took the file.** The command followed no group. It now exits with 3 if a server that took the file had missed the dry run, unless others knew every group (`a_server_that_missed_the_dry_run_counts_unless_others_knew_every_group`).
- **A second `reload` took a group that had moved and then stopped for done**, whatever the notes said. It now needs word from every server that it has seen to remember the group (`a_group_that_has_moved_and_stopped_is_done_only_once_its_notes_are_saved`).

Neither of that tester's scripts shows its bug any more. The cost is another `reload` in such cases. Nobody has yet tried to break these two changes.

**Without those two changes.** Each was undone, and its test was seen to fail. But the first test passed when only the exit code ignored the servers that had missed the dry run.
`reload_fails_if_the_only_server_that_remembers_a_group_missed_the_dry_run` now runs the command itself, and fails then.
