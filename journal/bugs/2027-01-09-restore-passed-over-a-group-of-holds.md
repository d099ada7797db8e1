# `restore` passed over an empty group whose keys all had deadlines

**Found by** a model tester. The cure of H47 caused it, and 0.2.0 does not have it.

**How it showed.** Beside a halted group, `restore --resume` exited with 0 and left an open, empty group alone. All 100 of its holds, with a day to run, went to other buyers.

**Cause.** An open group counted as restored already if it had every key of the backup that has no deadline.

**Fix.** Only keys whose deadlines have passed, by the operator's clock, may be missing. An empty group is never passed over.

**Test.** `a_restore_passes_over_no_open_group_that_lacks_a_hold_with_time_to_run`, and `tests/bugs/operator/restore-skips-an-empty-group-whose-keys-have-deadlines`.

**Cost.** If a hold has been released since a group was opened, a second restore refuses, and lists the halted groups to name.
