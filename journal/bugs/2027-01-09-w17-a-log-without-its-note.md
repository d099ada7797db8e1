# W17: a crash soon after `init` or a move discarded every copy

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** With 48 or 96 groups on slow disks, sales were confirmed before any note existed. After a kill of all, every log was set aside.

**Cause.** A view waited one second for its note, a checkpoint did not wait at all, and notes were written one at a time. A start sets aside a state that has no note.

**Fix.** A checkpoint or a save gets its name only once a legible note of the same group is synced (`Notes::secure`). No member of a durable group votes before its first checkpoint, so that also holds back the old servers' deletions. Groups write their notes side by side. Holding back every append until the latest note is written was rejected on paper: full disks could then neither vote nor make room.

**Tests.** `nothing_is_committed_until_the_groups_note_is_on_the_disk` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's two scripts.

**Cost, and what is left.** A durable group commits nothing until its first note is synced. A group in memory still waits only one second for its note, so a crash before that can leave no sign that it ran.

**A hole in the first cure.** A model tester deleted the files of a server that had been restarted. It wrote its log again without a note, since it only secured notes that it had taken since its start. It now keeps those that it found too. `tests/bugs/recovery/a-log-rebuilt-after-a-restart-has-no-note` shows it.
