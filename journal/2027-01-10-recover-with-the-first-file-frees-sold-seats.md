# `recover` with the first file frees sold seats

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** A managed fleet was deployed with a group that carries on. `create gala --tag gala` gave an event a group that halts, or `apply` set the first group to halt. Every disk was lost, and `recover` was given the deployed file, which no daily command rewrites. It said that every group was serving. All 100 seats were sold again, and `restore` then refused the open group. That breaks the cache's seventh promise. With any saved file, even one from before the change, the group halts.

**Cause.** `rebuild_if_lost` returns at once if the file has no `# for recover` line, so the groups are forced as in a fleet that is not managed. Both `managed = true` and the `.roll` file show that a record was lost, and the command uses that only to refuse `--absent`. The manual says that keys are then divided as in a new fleet, and not that a loss may be silent.

**What to try.** Whenever the fleet is known to have been managed and no record answers, order each cache with `doubt_is_ordered`, as `restore` does, so that it halts.

**Test.** `tests/bugs/managed/recover-with-the-first-file-frees-sold-seats`.
