# A borrowed server leads commands to its old fleet

Found by reading [the cure for a file that lists another fleet](2027-01-10-commands-act-on-a-fleet-that-the-file-does-not-list.md), and then shown by a model tester. No release has the `.roll` file.

**How it shows.** To rehearse a restore, the operator edits the fleet file to list three new machines, and keeps one spare of the old fleet at its address. The spare is switched off and erased. `init` says that seats is already running, and `remove seats --yes` deletes the old fleet's 100 sales. If the edited file has another name, the same commands act on the new machines.

**Cause.** A record that only the notes lead to passes for the file's own if it has one of the file's servers, unretired and at the same address. That server need not answer.

**Fix.** Such a record must have *every* server that the caller knows, at the same address, or have retired it.

| Other option | Why not |
| --- | --- |
| Refuse if a server of the file answers, and the record has never heard of it | The new machines may not have been started yet. |
| Trust only what a server of the file leads to | Simpler, but after the loss of all the file's servers, the commonest recovery from newcomers would need `--seed`. |

**Cost.** If the file has a server that is yet to be applied, and none of its servers has a copy, the command asks for `--seed`. A borrowed server that still *runs* with the old fleet's copy leads there, as in 0.4.0.

**Test.** `a-borrowed-server-leads-commands-to-its-old-fleet`.
