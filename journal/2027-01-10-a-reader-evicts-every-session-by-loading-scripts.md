# S606. A user who may only read filled a group by loading scripts

**Found by** a model tester. `SCRIPT LOAD` evicted all 1,000 sessions or, in a group that does not evict, left no room for a sale.

**Cause.** A loaded script is data, with no limit but the group's, and `script` alone allows it.

**Fix.** Loaded scripts may take a sixteenth of the memory. The script of a user without `write` goes into the data only while scripts take half of that, and a sixteenth stays free. Otherwise it is only compiled at the owner, as by `EVAL`. So that user evicts nothing, and cannot use up the share.

**Options.** To refuse it instead would break every library that loads before it runs, in any group that evicts, since those are always full. To count scripts outside the limit would be cleanest, but a member of 0.4.0 halts when its data passes the limit. A user with `write` can still evict by a load, up to the share, as it can by any write.

**Cost.** A reader may get `NOSCRIPT` after a change of owner, as in Redis. It cannot load scripts in format 7, where it could not run them.

**Tests.** `a-reader-evicts-every-session-by-loading-scripts` in both cases, and `loaded_scripts_have_a_share_and_a_readers_displace_nothing`.
