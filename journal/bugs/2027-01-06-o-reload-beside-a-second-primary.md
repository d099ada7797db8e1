# `reload` exited with 0 while the whole old roster was serving

**How it showed.** An independent tester of [an earlier fix to `reload`](2027-01-06-n-reload-and-departing-notes.md) forced a group onto x, y and z by mistake while a, b and c went on serving, and gave all six the new file.
`reload` exited with 0, in 4 runs of 4, which tells an operator that the old servers can be stopped. `status` did say `two_primaries`.

**Cause.** `outdated_majorities` in `commands/reload.rs` read only the notes in the servers' answers, and a server shows no note of a group for which it has a view.

**Fix.** A group that `status` calls `two_primaries` is never finished. And a server that has a view counts towards a majority of an earlier roster as one with a note does, which covers an old side that has stopped for the moment.
For such servers the command does not advise deleting anything.

**Tests.** `reload_fails_while_the_old_roster_is_still_serving` and `reload_fails_beside_a_second_primary_that_is_no_majority_of_its_roster` each fail without their half of the fix. With real processes the case now exits with 3.

**Cost.** `reload` exits with 3 for as long as any group that it concerns has two primaries, or has stopped for having had them, even if the edit is about another group.

## Two more ways to the same false success

An independent tester of the operator's tools found both with real processes, and in each the old roster then formed a second primary once it had its old file back.

- Most of the old roster was cut off during the move and kept running, so it had views and showed no notes. The fix above covers that.
- The group had moved and then stopped, and the whole old roster had notes from before the move. For a stopped group the command asked only whether notes were still to be written. It now looks for an outdated majority there too,
  and `a_group_that_has_moved_and_stopped_is_done_only_once_its_notes_are_saved` fails without that.

**Who tried to break it.** An independent tester of the fixes played 81 moves against these fixes, and found nothing.
