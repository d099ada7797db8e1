# `reload` exited with 0 when every server of a moving group fell silent

**How it showed.** An independent tester of [the fixes to `reload`](2027-01-06-n-reload-and-departing-notes.md) dropped the operator's link to the old servers while the command waited for a move. It exited with 0 although the group had not moved, five times of five.
An operator who then stopped the old servers lost the group's data.

**Cause.** A group that no answering server remembers was taken for one that has not started, which needs no waiting.

**Fix.** That now holds only if no server has been seen to remember it since the command began.

**Test.** `reload_fails_if_every_server_that_remembers_a_group_falls_silent_before_its_move` fails without the fix, and the tester's script now gets exit code 3.

**Cost.** None.
