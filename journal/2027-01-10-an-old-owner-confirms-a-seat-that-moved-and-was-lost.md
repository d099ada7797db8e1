# An old owner confirms a seat that moved and was lost

Found by a model tester of the fixes. It is [W627](2027-01-10-a-paused-server-confirms-a-seat-that-moved-and-was-lost.md) in a fleet that is rolling.

**Cause.** An owner of 0.4.0 ignores `spans_a_pause`, and an upgraded router believes its reply.

**Fix.** Silence counts as the unsafe answer, on both sides. An owner marks the replies that it repeats after the check, and a router takes a repeated reply without the mark for `INDOUBT`. A reply to a batch that has just run is told apart by its count of edits, which 0.4.0 also gives and never stores. Groups in format 7 are left alone, since their keys cannot move.

The mirror image had no report: a paused router of 0.4.0 does not send the field, and a new owner believed it. New routers now always send it, and an owner checks unless it is told that there was no pause.

**Cost.** During an upgrade, a write is in doubt if its new router pauses for 0.3 s under an old owner, or if an old router resends it across a move.

**Not cured.** If both the router and the owner run 0.4.0, only released code is on the path.

**Tests.** `an-old-owner-confirms-a-seat-that-moved-and-was-lost`, and the replica's `a_router_that_was_paused_has_a_write_confirmed_again_only_by_a_group_that_has_kept_its_key`.
