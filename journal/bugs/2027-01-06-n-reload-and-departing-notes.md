# `reload` succeeded before the servers that had left had saved the move

**How it showed.** An independent tester of the operator's tools suspected it from the code. It was then reproduced with real processes. A group moved from a, b and c to x, y and z while c was cut off and the disks of a and b were stalled, and `reload` exited with 0.
Then a and b were killed, and all three got their old file back. They formed the group anew by themselves, beside x, y and z. With sound disks they did not.

**Cause.** `reload` waited only for the members' notes. But it is the notes of those that leave that keep the old roster from forming anew.

**Fix.** It waits for every server that answers and has an unwritten note of the group, and exits with 3 if one cannot be written.

**Test.** `reload_succeeds_only_once_a_server_that_has_left_has_that_on_its_disk`, with a broken disk. The case with stalled disks now exits with 3 too.

**An independent tester broke the first fix**, in 4 runs of 4, by killing a and b while `reload` waited for them. It looked only at the servers that answered, so it exited with 0, and the second primary followed. With a and b left running, the fix held.
Now any server that the command has seen to remember the group must still answer at the end. Such servers could also come back before a second `reload`, with old notes and nothing left to write, so it refuses too while a majority of an earlier roster has notes with that roster.
The tests are `reload_fails_if_a_server_that_has_left_falls_silent_with_its_note_unwritten` and `reload_fails_while_most_of_the_old_roster_has_notes_from_before_the_move`. The tester's script now gets exit code 3. Another independent tester saw 25 plain moves exit with 0, and found two holes: `reload` exited with 0 if every server that remembers the group fell silent, and [while the whole old roster was serving](2027-01-06-o-reload-beside-a-second-primary.md).

**Cost.** `reload` exits with 3 for as long as a retired server runs with a disk that will not take the note. It also does if a retired server is stopped while the command runs, and until such outdated notes are deleted.

**Still open.** The move itself does not wait for any disk, so an operator who goes on regardless can still get the second primary. The old servers are then exactly as if they had been restored from before the move,
which is `known_issue_a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing`.
