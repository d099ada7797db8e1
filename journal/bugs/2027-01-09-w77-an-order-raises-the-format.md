# W77 and P35. `force` and `restore` raised a group's format

**Found by** two model testers, before the release.

**How it showed.** Half way through an upgrade, a group that was forced from nothing began in format 7. Its old servers, on 0.2.0, dropped the answers that told of that epoch, resumed, and sold every seat again. It also ended the way back to 0.2.0.

**Cause.** A founder took the newest format whenever all notes were blank.

**Fix.** The operator's command puts a limit in the plan: the newest format that any group of the fleet has. If it sees no group, the limit is 6 while any server is silent, and otherwise there is none.

**Tests.** Both in the operator tests' `fences.rs`. The testers' scripts need the programs of 0.2.0.

**Cost.** A new fleet that is started with `--absent` has format 6 until its file names 7.

**A fleet that has lost every group** looks new, so at first a `restore` or `force` there still took format 7. Now a backup records each group's format, and that is the limit. `tests/bugs/operator/a-restore-raises-the-format-and-ends-rollback` showed it before.

**A `force` there has nothing to go by, so it takes 6 unless the file names a format** (P35). That was built once before, and undone: a fleet that began in 7 fell back, lost the cure for W78, and sold seats twice in that bug's script. A model reviewer saw that the cure now holds in every format. `a-force-raises-the-format-and-ends-rollback` showed the bug, and `a_force_in_a_fleet_that_remembers_no_group_takes_the_oldest_format_unless_the_file_names_one` holds the rule. The cost is that a fleet which began in 7 without naming it comes back in 6, with that format's limit on long keys. A model tester found that a `restore` which meets that limit advised more memory. It now says to name format 7: `force-lowers-the-format-and-the-backup-no-longer-fits`.

**A sidecar group whose clients were all away** was not counted, which a model tester found. The servers' notes now count too. `tests/bugs/operator/init-beside-an-idle-sidecar-group-ends-the-way-back` shows it.
