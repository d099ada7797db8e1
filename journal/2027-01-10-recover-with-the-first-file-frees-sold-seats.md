# `recover` with the first file frees sold seats

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** A managed fleet was deployed with a group that carries on. `create gala --tag gala` gave an event a group that halts, or `apply` set the first group to halt. Every disk was lost, and `recover` was given the deployed file, which no daily command rewrites. It said that every group was serving. All 100 seats were sold again, and `restore` then refused the open group. That breaks the cache's seventh promise. With any saved file, even one from before the change, the group halts.

**Cause.** `rebuild_if_lost` returns at once if the file has no `# for recover` line, so the groups are forced as in a fleet that is not managed. Both `managed = true` and the `.roll` file show that a record was lost, and the command uses that only to refuse `--absent`. The manual says that keys are then divided as in a new fleet, and not that a loss may be silent.

**Fix.** If the files show that the fleet was managed, and no server has a record, every order that may lose data says that the settings are in doubt, as `restore`'s does. A cache then halts, whatever its `on_loss`. The other option was to rebuild a record from any such file. That would run a roll call on shares that nobody saved, and change the manual's steps, for no more safety.

**Cost.** Sessions too must then be resumed.

**Test.** `tests/bugs/managed/recover-with-the-first-file-frees-sold-seats`.
