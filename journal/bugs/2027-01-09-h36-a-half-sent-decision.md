# H36: disks that filled during a large write stopped reads

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Every request got `CLUSTERDOWN` after 10 s, until there was room.

**Cause.** An owner tried the rest of a half-sent decision for ever, and reads waited for its last piece.

**Fix.** A piece that is refused at once for a full disk now counts as one that is refused later does. The decision is refused, and members ignore its earlier pieces.

**Tests.** `a_decision_that_is_half_sent_as_the_disks_fill_is_refused_and_holds_up_no_read` in viewsync-owners, and `tests/bugs/cache/full-disks-stop-reads`.

**Cost, and what is left.** The next read waits up to 100 ms for the reminder that settles those pieces. The new test failed at first because it let no time pass.

**A second cause.** On crowded cores the script still showed the bug, in one run of four. A member's checkpoint had waited 20 s for its log to sync. That points to an append that was larger than the room ahead of the log, while hundreds of megabytes were reserved for that very checkpoint.
Such an append now takes its room from the reserve: `records_that_were_on_their_way_as_the_disk_filled_take_the_next_checkpoints_room`. The next checkpoint may then lack that much.
