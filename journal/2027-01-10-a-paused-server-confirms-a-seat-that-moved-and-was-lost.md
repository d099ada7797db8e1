# A paused server confirmed a seat that had moved and been lost (W627)

**Found by** a model tester of moves.

**How it showed.** A server forwarded a claim, and was paused. The seat moved to a group that lost its disk, and was sold again. The server woke, and told the first buyer `OK`.

**Cause.** After a pause a router asks the group again, so that it hears of any loss. It asked the source, which had lost nothing and still had the reply.

**Fix.** A batch that is sent again says whether it spans a pause of its router. An owner repeats the replies of such a batch only if it has served all its
keys ever since. Otherwise the writes get `INDOUBT`. The field is optional, and an owner of 0.4.0 answers as before.

**Options.** The router could judge by its own map, but that is as old as its pause. To ask the target would need replies to move with the keys.
Without the flag, every write that is resent across a move would be in doubt.

**Cost.** A write is in doubt if its key moves while its server is paused, though nothing was lost.

**Tests.** The script of this name in `tests/bugs`, and the replica's `a_router_that_was_paused_has_a_write_confirmed_again_only_by_a_group_that_has_kept_its_key`.
