# Routers kept a removed group's keys (H609)

**Found by** a model tester of moves, in three ways.

**How it showed.** After a `remove`, listings and the reused prefix got `CLUSTERDOWN` at some servers, for good, while `status` said that all was well.

| script | cause |
| --- | --- |
| `a-remove-beside-subscribers-breaks-a-server-for-good` | A feed brought the removed group's claim back, and it was dropped only when the record's pieces next changed. |
| `a-paused-server-keeps-a-removed-groups-keys` | Claims were kept by the group's name, which had been used again, and were passed on. |
| `a-removal-that-waits-stops-every-listing` | The record keeps a removed group's pieces until its last server has deleted its files. |

**Fix.** A router is told the record's pieces only for groups that have not been removed. A claim that is older than the record counts only for pieces that
the record has. A record that is in doubt overrules nothing, since it may be older than any group's word.

**Options.** Deleting the pieces from the record at the removal would change what the directory's members of two releases agree on.

**Cost.** None was measured.

**Tests.** Those three scripts, the second also with `CASE=spreads`.
