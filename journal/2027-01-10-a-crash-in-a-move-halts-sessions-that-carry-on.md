# A crash in a move halted sessions that carry on

**Found by** a model tester, as a regression from [the cure for two losses in a move](2027-01-10-two-losses-in-an-open-move-free-sold-seats.md), which had listed it as a cost.

**How it showed.** Two in-memory groups that both carry on crashed while one gave keys to the other. After `recover` the source stayed halted until a `RESUME`. 0.4.0 served on.

**Cause.** The mover halted the source because the target might have sold from the piece, without asking whether either group promises to keep a sale.

**Fix.** It needs no refill if the record sets both groups to carry on, and neither reports otherwise. The target would itself have served the piece empty.

**Options.** Asking only about the target would do, since a source that is set to halt halts for its own loss. But the ledger's note also outlasts a second loss, so that case keeps it.

**Cost.** None.

**Tests.** `tests/bugs/managed/a-crash-in-a-move-halts-sessions-that-carry-on`, and `two_losses_in_a_move_halt_the_source_unless_both_groups_carry_on` in viewsync-moves.
