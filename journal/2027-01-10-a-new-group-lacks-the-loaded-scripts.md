# A new group lacks the loaded scripts

Found by a model tester. 0.4.0 has it too.

**How it shows.** A script is given to `SCRIPT LOAD`, and a group is then created for a new prefix. There, every connection but the loader's gets `NOSCRIPT`, although [the manual](../docs/cache-clients.md#scripts) promises it to all until a flush. The rest of such a transaction runs.

**Cause.** Loaded scripts are part of each group's data, and reach another group only with a piece. The server has the text, but `spell_scripts` uses it only for the connection that sent it.

**Fix.** Before a server first sends a group an `EVALSHA` whose text the connection has not sent, it asks that group for the text (`SCRIPT SHOW`, which clients cannot send). If the group has none, it asks up to 16 others, loads what they give, and goes on. The outcome is kept for each script, group and epoch. So it also serves a group that has lost its data and carries on. The code is the router's `scripts/fetching.rs`.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| `create` copies the scripts | The group serves before the copy ends, and groups that a file adds get none. |
| A new owner copies from the other replicas on its server | A new event often has servers of its own. |
| Fetch after a `NOSCRIPT`, and send again | The rest of the transaction, and of the pipeline, has run by then. |
| The owner refuses the whole transaction | It differs from Redis, and the script is still unknown. |

**Cost.** In a fleet of several groups, one more round trip for each server's first call of a script in a group, and a second if that group lacks it. Each step waits a second at most, and a group that was silent is then not waited for in the next ten. Beside a hung group, twenty unknown digests took 1.1 s in all. Owners of 0.4.0 neither give nor get a script. A call that races with `SCRIPT FLUSH` can load its script again in one group.

**Test.** The script of this name, also with the group on other servers, and beside a hung group.
