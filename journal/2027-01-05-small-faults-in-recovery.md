# Two small faults: readiness with an old note, and `remove` without a sync

**A server with an old note was ready although the group lacked it.** Readiness went by the server's own note, which left it off the roster, while the agreed roster listed it and it was in no view.
`GroupStatus::is_missed` now says whether the newest roster that it has heard of lists it, and readiness heeds that. The test is `a_server_whose_old_note_leaves_it_out_is_not_ready_while_the_agreed_roster_lists_it`. `/status` has one more field.

**`remove` did not sync the directory after deleting a note**, so a loss of power could bring the group back. It does now, which costs one sync. No test can cut the power, so `a_note_counts_as_deleted_only_once_its_directory_has_been_synced_without_it` gives it a sync that fails.
Writing that showed that a second `remove`, after a failed sync, found no file and succeeded without one. It now syncs all the same.
