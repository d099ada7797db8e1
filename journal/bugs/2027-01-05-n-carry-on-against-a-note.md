# Stale files' `carry_on` was believed against a note that said `halt`

**How it showed.** The review suspected it by reading, and a test of the rules confirmed it. If `force` moved a group to the roster in the files, or a roster of two formed anew as one, the epoch took the files' settings.
Files that still said `on_loss = "carry_on"` then let a cache that had lost its data sell again at once, although the group had agreed on `halt`. The manual says that the note and every file must agree.

**Cause.** `app_settings_in_doubt` compared the files with the new epoch's configuration. That is usually the note's, but in these two cases it is the files' own.

**Fix.** The newest note is compared too. The simulator's `settings-in-doubt` demands the same, and seed 415 reaches the case.

**Test.** `files_that_replace_the_noted_configuration_put_other_settings_for_the_application_in_doubt` failed before the fix.

**Cost.** A cache under `carry_on` halts after such a loss if its files' `app` table differs from the note's in any way.

## Attempts to break it

An independent reviewer read the fix and the oracle, and found no fault. The fix can only turn belief into doubt. The oracle still demands doubt exactly when it is due, so it is as strict.

## Tests that changed

Seed 8100084924 failed `settings-in-doubt`, and the oracle was wrong. A group's settings went from one value to another and back. A learner had noted the first in view 4, and heard of view 6, which had the same and so cost no write.
Another server came back from a backup of view 5. The protocol rightly took view 6 as the newest, and doubted files that had the settings of view 5. The oracle read only the disks, and took view 5.

It now takes the newest of the notes on the disks, in the views, and in the answers. It still demands doubt exactly when the settings differ, and what is on a disk still counts whatever its server answers.
`settings_are_not_in_doubt_for_a_backup_that_a_note_in_memory_supersedes` fails with the old oracle, and mistake 46 is still caught. The protocol did not change.

A second independent reviewer replayed the seed with the old oracle, and read its trace. **The old oracle was wrong**: the newest note that took part was the learner's of view 6, the protocol is documented to use it, and doubt was due.

**The new oracle was not as strict**, and now is. Of two notes of one view it took the answer's, so a server that misreported its note was believed against its own disk.
With a planted mistake, by which a server answers with its file's settings in its note, 56 of the first 1,000 seeds failed under the old oracle, and only 4 under the new.
Each note in an answer must now equal the note of the view that was decided, if any server has installed that view. Then 85 fail, and all of the 56 are among them. Without the mistake, seed 8100084924 and 4,000 fresh seeds pass.

A third reviewer read that change, and did not rerun the planted mistake. It only adds a demand, so it is at least as strict as what it replaced. A note of a view that no server is seen to decide is still believed, since there is nothing to hold it against. 6,000 fresh seeds passed with it.
