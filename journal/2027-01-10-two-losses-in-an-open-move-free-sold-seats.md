# Two losses in an open move freed sold seats (W618)

**Found by** a model tester, from a suspicion in the journal.

**How it showed.** Keys moved from a group that carries on to one that halts, while the directory was down. The target sold 100 seats, and both groups lost their disks. The source got the piece back, and sold them again.

**Cause.** The mover took "the target has closed the move unopened" as proof that the piece never left. From a target that may have lost data it proves nothing.

**Fix.** The ledger notes that such a source needs a refill. Every assignment then halts it, whatever its settings, until the mover sees it resumed. The halt is in the same decision as the pieces, and is an ordinary `HALT`, so it changes the epoch that a refill must name, and members of 0.4.0 apply it.

**Options.** Giving the piece to the target would be as safe, but a move that was never made would then seem to have been. A flag in the group's own note would be lost with its next loss, which is why the ledger keeps it.

**Cost.** Two groups that both carry on, and lose data in one move, now need a `RESUME` for the source. An owner of 0.4.0 would ignore the halt, so such a group waits until its owner is upgraded.

**Tests.** `tests/bugs/managed/two-losses-in-an-open-move-free-sold-seats`, which now goes on until every key is served, unit tests in viewsync-moves and viewsync-replica, and the model's `two-losses` and `forgets-halt`.
