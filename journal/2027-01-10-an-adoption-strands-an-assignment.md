# An adoption stranded an assignment (H611)

**Found by** the model of recovery, as a dead end, and then staged on the programs by a model tester.

**How it showed.** The directory recorded a forced group's pieces, and the group crashed before it took them. After an adoption with a quorum it stayed halted for good, and `recover` printed no steps.

**Cause.** The new mover first asked for a report, which made the group heed the new generation. It then repeated the recorded assignment, whose serial was of the old one. The group rightly refused that for ever.

**Fix.** Each generation makes its own assignments: an answer of an earlier generation counts as none. The mover also waits until the group runs the record's `on_loss`, and halts one that was forced from a note with a weaker one.

**Options.** Letting the group take an old generation's assignment would undo what heeding is for, since a replaced directory may run on. Clearing assignments in the adoption's entry would need the directory to read the cache's ledger.

**Cost.** One more entry for each group that awaits its pieces across an adoption.

**Tests.** `tests/bugs/managed/an-adoption-strands-an-assignment`, `each_generation_makes_its_own_assignments` in viewsync-moves, and the model's `old-assignment` and `weak-settings`.
