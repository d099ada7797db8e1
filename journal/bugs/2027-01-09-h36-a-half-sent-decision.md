# H36: disks that filled during a large write stopped reads

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Every request got `CLUSTERDOWN` after 10 s, until there was room.

**Cause.** An owner tried the rest of a half-sent decision for ever, and reads waited for its last piece.

**Fix.** A piece that is refused at once for a full disk now counts as one that is refused later does. The decision is refused, and members ignore its earlier pieces.

**Tests.** `a_decision_that_is_half_sent_as_the_disks_fill_is_refused_and_holds_up_no_read` in viewsync-owners, and `tests/bugs/cache/full-disks-stop-reads`.

**Cost, and what is left.** The next read waits up to 100 ms for the reminder that settles those pieces. The new test failed at first because it let no time pass.
