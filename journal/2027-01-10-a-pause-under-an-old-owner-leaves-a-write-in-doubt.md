# A pause under an old owner leaves a write in doubt

Found by a model tester of the fixes. It was the cost of [this cure](2027-01-10-an-old-owner-confirms-a-seat-that-moved-and-was-lost.md). A fleet that is all on either release does not have it.

**How it shows.** An upgraded server pauses for 0.5 s, in format 8, while the owner runs 0.4.0. Every write under way gets `INDOUBT`, and what a pop took is lost, although no key has moved.

**Cause.** That owner repeats its replies without checking that their keys have stayed, and the router believed none of them.

**Fix.** The router has it make the same check by means that 0.4.0 has (`lane/checking.rs`). It sends an `EXISTS` for each request's keys, in the same term, and naming the same last gain of pieces. That is turned back if a key has left, or has left and come back. If it is all answered, so are the clients.

| Option | Why not |
| --- | --- |
| Believe a group that the router knows to be unmanaged | The fleet can be adopted and split during the pause, and it does nothing for a managed one |
| Go by the settings in the answering term's view | Again only for unmanaged fleets, and a directory that has gone back can take the setting away |

**Cost.** One more round, only after a pause and only under such an owner. A check that is cut short, as by a piece that is just being given, still ends in `INDOUBT`.

**Tests.** The script of this name, also with `CASE=managed`, and the router's `a_reply_that_is_repeated_with_no_heed…`. That replaces `unless_its_owner_repeats_a_reply…`, which expected the needless doubt. `an-old-owner-confirms-a-seat-that-moved-and-was-lost` still gets `INDOUBT`.
