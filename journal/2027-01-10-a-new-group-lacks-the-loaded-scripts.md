# A new group lacks the loaded scripts

Found by a model tester. 0.4.0 has it too. Open.

**How it shows.** A script is given to `SCRIPT LOAD`, and a group is then created for a new prefix. There, every connection but the loader's gets `NOSCRIPT`, although [the manual](../docs/cache-clients.md#scripts) promises it to all until a flush. The rest of such a transaction runs.

**Cause.** Loaded scripts are part of each group's data, and reach another group only with a piece. The server has the text, but `spell_scripts` uses it only for the connection that sent it.

**To try.** Have `create` copy them from another group, or fetch the text from one before `EVALSHA` goes to a group that lacks it. The second would also serve a group that was down or full during the load. Otherwise limit the promise.

**Test.** The script of this name, which is expected to fail.
