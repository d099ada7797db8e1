# A failed write of `known-groups.json` was not tried again, and nothing showed it

**How it showed.** A tester of orders found it by reading. After a passing fault of the disk, the list stayed out of date until the next start or the next change of a group, and only the log said so.
A server that was then restarted with an older file had forgotten the newer group, and could not keep a `force` off its keys.

**Fix.** The write is tried every second until it succeeds. Meanwhile the server's status has `known_groups_problem`, which `viewsync status` and the status page show as a warning.

**Test.** `a_list_of_groups_that_cannot_be_written_shows_in_status_and_is_tried_until_it_can` fails without the fix. An independent tester tried one run on a full disk, and the fix held.

**Cost.** A server's status has one more field, which is left out while all is well.

**What stays.** Orders are not refused for it. While the server runs, they get the whole list from its memory, and a refusal would let one bad disk anywhere in the fleet block a recovery.
So a server still forgets a group if its disk fails or hangs until it is restarted with an older file. That matters only if no server that answers remembers the group, which is the known issue `force_overlooks_a_silent_successor_that_most_files_lack`.
