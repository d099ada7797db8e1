# Commands acted on a fleet that the file does not list

Found by a model tester of [the `.roll` file](2027-01-10-who-is-on-the-roll.md), which had caused it. No release has it.

**How it showed.** To rehearse a restore, the operator edited the fleet file to list only new machines, with the same cluster name. `status` showed the old fleet, `init` started nothing, and `remove seats --yes` deleted the old fleet's 100 sales.

**Cause.** The search for a record also asked the noted addresses, and took any record with that cluster's name. But the notes belong to the file's name, and not to what it now says.

**Fix.** A record that only the notes lead to must have a server that the caller knows, at the same address, and not retired. Known are the file's servers, the seeds, and the servers of the records that those lead to. It also passes if one of those has a copy of its generation, so that the order of the replies does not matter. Otherwise the command refuses, and names the `.roll` file.

| Other option | Why not |
| --- | --- |
| Never ask the noted addresses | A newcomer that runs may have the only copy that lists it. |
| Ignore such a record, and go on | `init` would wipe the old fleet's notes, and a file whose servers have all been replaced would look like a fleet that is lost. |
| Search without the notes first | It doubles the wait for silent servers. |
| Compare only with the file and the seeds | A seed can be any name for a server, and its copy can lead to a later generation. |

**Cost.** A file whose servers have all been retired needs `--seed`, as in 0.4.0. If the old fleet is silent, nothing is refused, and `init` begins the notes anew. A file that keeps one of the old fleet's unretired servers, at the same address, still leads to that fleet.

**Tests.** `commands-act-on-a-fleet-that-the-file-does-not-list` and `the-roll-file-leads-only-to-the-files-own-fleet`.
