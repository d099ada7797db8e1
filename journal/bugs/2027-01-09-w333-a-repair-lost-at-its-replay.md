# W333. `resume` accepted a repair that a replay had lost

**How it showed.** A model tester repaired a halted group, and had the repair fail at every member's replay. A bare `resume` opened the group, and the seat was sold again.

**Cause.** Only a new epoch's loss began a new history. A note that halts did not.

**Fix.** Such a note begins one if the group is halted, and that halt is from an earlier epoch or is being repaired. Its copies from other members do not. For a first halt the history stays, since the read that counts as its repair may come before the note.

**Test.** `clients/resume-opens-after-a-replay-has-lost-the-repair`, which showed it before. Go has `clients/go-resume-opens-after-a-replay-has-lost-the-repair`.

**Cost.** The repair must be repeated.
