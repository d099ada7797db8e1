# A scan missed keys when a group was made (W624)

**Found by** two model testers, one on moves and one who checked a record against the promises.

**How it showed.** During `create --tag`, scans at a server that was slow to get the record ended well, and lacked up to 55 of 900 untouched keys.

**Cause.** A cursor holds the number of a share. The server had heard only the new group's name, took it for a whole share, and so shifted the numbers after it.

**Fix.** A scan waits until the server knows the settings of every group that it has heard of, and asks that group for them. If the group cannot
be found, the page gets the `CLUSTERDOWN` that it would have got on reaching it.

**Options.** To leave such a group out of the numbering would skip it if it does have a share. A cursor that names its share would not shift even when
a plain group is added, but it would change the meaning of cursors between servers of two releases.

**Cost.** One lookup, at the first page after a group is heard of. A scan now fails at its first page if such a group is down, and not part of the way.

**Tests.** The script of this name, `a-scan-skips-keys-when-a-group-is-split`, and the router's `a_scan_does_not_number_the_shares_while_it_knows_only_the_name_of_a_group`.
