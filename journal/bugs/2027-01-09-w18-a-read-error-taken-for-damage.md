# W18: one failed read discarded good logs

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** One EIO, or a lack of descriptors, during a load had all three logs set aside.

**Cause.** The node was given each error as text, and took any for damage.

**Fix.** `FileError` tells damage from other errors. After any other the load begins again, and `status` says why. A note, a move or an owner that cannot be read stops the start, where it used to count as corrupt or absent. Eight descriptors are reserved for each group. The plan of an order names the states that were set aside, and says how to use them.

**Tests.** `a_read_that_fails_during_a_load_is_shown_and_tried_again` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's two scripts.

**Cost, and what is left.** A group may wait for a server whose file never reads, until an operator moves that file away. A snapshot that the application refuses is still set aside. The places for callers that have yet to authenticate still do not shrink with the limit on open files.

**A failed run.** `a_server_that_cannot_spend_its_file_is_named_and_votes_once_its_disk_works` found that a server which was trying a load again did not name its own disk among those that the group waits for. It now does.

**Why the simulator missed it.** It excused any loss after a disk had been unreadable. That excuse has gone, a glitch now fails a read too, and a crash loses the notes that a bad disk had yet to take. Of 6,000 durable seeds, 2614 then failed `epoch-justified`: both servers that a `force` named as gone started during it.

**Seed 2614 was an error in the check.** The simulator empties the disk of a gone server that starts during an order, but not beside an old disk, so these two kept their logs. Each loaded its place and asked for consent, which the fences withheld. The check counted them as a live majority all the same.
Emptying their disks would have taken a fault out. Instead, when an order founds the epoch, the check no longer counts a member that has no consent to vote. If such members ever do install a view, `one-epoch` fails. The story `servers_that_load_their_places_while_an_order_is_carried_out_never_vote_there` plays it, and seed 2614 passes to its end.

Of 3,000 fresh durable seeds from 95100000, and 1,000 with the cache from 95200000, none lost anything. In 95102309 a restart needed `force` after three orders that had failed.
