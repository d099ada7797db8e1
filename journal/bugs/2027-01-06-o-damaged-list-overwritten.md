# A damaged `known-groups.json` was overwritten, and `force` then overlooked a successor

**How it showed.** It was a suspicion from reading the code, and was then reproduced with real processes. The only server that remembered a silent successor was restarted with the last byte of its list missing, and with the old fleet file.
It logged one warning and replaced the list. `status` said nothing of it, and a bare `force` of the older group was allowed.

**Cause.** A list that could not be read was taken for an empty one, and the groups of the present file were then news to be saved.

**Fix.** Such a list is left as it is (`kept.rs`), so a passing fault of the disk destroys nothing. The server's status says so, `viewsync status` warns, and any `force` that may lose data must name every silent server.
That lasts until the file is mended and the server restarted, or until an operator deletes the file. The same goes for `known-rosters.json`.

**Test.** `a_damaged_list_of_groups_is_kept_and_has_force_name_every_silent_server_until_it_is_deleted` fails without the fix.
The older test of a list that cannot be written starts its server on one that cannot be read either, so `a_list_that_was_read_and_then_cannot_be_written_is_tried_until_it_can` now holds the retry of a failed write.

**Cost.** That `--absent`, and one more field in such a server's status. Meanwhile the server saves nothing new to that list.

**Who tried to break it.** An independent tester of the fixes tried six kinds of damage to `known-rosters.json`, and found nothing.

**What stays.** Orders are not refused outright, and the server does start: it may hold a group's only state, on a disk from which nothing can be deleted. So a successor on servers that only the damaged list names is still overlooked, as if that disk had been emptied,
which is the known issue `force_overlooks_a_silent_successor_that_most_files_lack`. The lists have no checksum, so damage that leaves valid JSON is not noticed.
