# An owner of the last release was never told its keys

**Found by** a model tester, as a regression from [the cure for two losses in a move](2027-01-10-two-losses-in-an-open-move-free-sold-seats.md).

**How it showed.** Both groups of an open move lost their disks. The controller ran this release, and the source's owner 0.4.0. The source was halted, but never got its pieces, and `recover` waited for ever.

**Cause.** The source needed a refill, and an owner of 0.4.0 ignores the halt in an assignment, so the mover sent it none.

**Fix.** Such an owner is assigned its pieces if it reports that it is halted and awaits them. 0.4.0 refuses `RESUME` while it awaits them, and the assignment names that epoch, so it is still halted when it takes them.

**Left.** An old owner that needs a refill and is not halted still waits for its upgrade, and nothing says so. That takes a source that carries on, and a target that halts. The assignment also does not change an old owner's epoch, so a refill that was exported too early is not refused, as in 0.4.0.

**The script changed.** As found, it adopted a mixed fleet. The roll call of that adoption now waits for every server's upgrade, so no move began. It now runs 0.4.0 everywhere until the crash.

**Cost.** None.

**Tests.** `tests/bugs/managed/an-owner-of-the-last-release-is-never-told-its-keys`, and `an_old_owner_that_needs_a_refill_is_told_its_pieces_only_if_it_is_halted_already` in viewsync-moves. The models have no old owners.
