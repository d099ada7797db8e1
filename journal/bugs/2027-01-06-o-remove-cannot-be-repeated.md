# A note that `remove` could not delete was never tried again

**How it showed.** An independent tester of the operator's tools removed a group beside a read-only disk. The command failed, and a second one passed over that server and could succeed. At its next restart the server rejoined the removed group, in four runs of four.

**Cause.** The server forgot the note before it deleted the file.

**Fix.** If the deletion fails, the server remembers an illegible note, so every command still sees the group there.

**Test.** `remove_can_be_repeated_until_the_note_is_gone` failed before the fix, and the tester's script now leaves no note.

**Cost.** None is known.
