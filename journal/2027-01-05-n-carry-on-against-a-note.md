# Stale files' `carry_on` was believed against a note that said `halt`

**How it showed.** The review suspected it by reading, and a test of the rules confirmed it. If `force` moved a group to the roster in the files, or a roster of two formed anew as one, the epoch took the files' settings.
Files that still said `on_loss = "carry_on"` then let a cache that had lost its data sell again at once, although the group had agreed on `halt`. The manual says that the note and every file must agree.

**Cause.** `app_settings_in_doubt` compared the files with the new epoch's configuration. That is usually the note's, but in these two cases it is the files' own.

**Fix.** The newest note is compared too. The simulator's `settings-in-doubt` demands the same, and seed 415 reaches the case.

**Test.** `files_that_replace_the_noted_configuration_put_other_settings_for_the_application_in_doubt` failed before the fix.

**Cost.** A cache under `carry_on` halts after such a loss if its files' `app` table differs from the note's in any way.

## Attempts to break it

An independent reviewer read the fix and the oracle, and found no fault. The fix can only turn belief into doubt. The oracle still demands doubt exactly when it is due, so it is as strict.
