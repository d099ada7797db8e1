# H47: a restore that had opened only some groups could not be run again

A model tester found it. The second run refused because some groups were open, and the rest stayed halted.

**Fix.** If some groups are halted, and each open one has every lasting entry of the backup, the open ones are left alone. Otherwise it refuses as before, and lists the halted groups that can be named. That reads each open group once.

**Tests.** `tests/bugs/operator/a-restore-interrupted-while-opening-groups-cannot-be-run-again` shows it before the fix and not after. `a_restore_that_has_opened_only_some_groups_can_be_run_again` also covers an open group that differs.
