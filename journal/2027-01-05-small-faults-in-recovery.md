# Two small faults: readiness with an old note, and `remove` without a sync

**A server with an old note was ready although the group lacked it.** Readiness went by the server's own note, which left it off the roster, while the agreed roster listed it and it was in no view.
`GroupStatus::is_missed` now says whether the newest roster that it has heard of lists it, and readiness heeds that. The test is `a_server_whose_old_note_leaves_it_out_is_not_ready_while_the_agreed_roster_lists_it`. `/status` has one more field.

**`remove` did not sync the directory after deleting a note**, so a loss of power could bring the group back. It does now, which costs one sync. No test can cut the power, so `a_note_counts_as_deleted_only_once_its_directory_has_been_synced_without_it` gives it a sync that fails.
Writing that showed that a second `remove`, after a failed sync, found no file and succeeded without one. It now syncs all the same.
An independent reviewer saw that test fail with the sync taken out, and again with the sync made only if a file had been found.

**`status` did not say whose note held up a `force`.** If a rebooted group lacked only an order, and a retired server's replaced note named a dead server, the command named that server but `WAITING FOR` was empty.
The manual promises the server and the note. A group that waits for nobody else now shows whom a bare `force` would wait for. `status_names_a_retired_servers_note_that_holds_up_only_force` failed before that.
An independent reviewer, who fixed this, also read the sync of `remove` and found no fault.

**`CLUSTERDOWN` under rapid edits was not reproduced.** Five real caches took 245 random rosters in two runs of a minute, 30 ms to 1.2 s apart, with 14 steps to a roster of one. All 192,104 writes were confirmed.
Edits that were all under 100 ms apart hardly moved the group, and gave no error either.
