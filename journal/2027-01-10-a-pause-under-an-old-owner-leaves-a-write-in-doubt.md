# A pause under an old owner leaves a write in doubt

Found by a model tester of the fixes. It is the cost of [this cure](2027-01-10-an-old-owner-confirms-a-seat-that-moved-and-was-lost.md), which only the journal states. A fleet that is all on either release does not have it. Open.

**How it shows.** An upgraded server pauses for 0.5 s, in format 8, while the owner runs 0.4.0. Every write under way gets `INDOUBT`, and what a pop took is lost. The fleet is not managed, so no key can move. The changelog expects `INDOUBT` only if the key moves.

**Cause.** `may_move` in `lane.rs` goes by the format alone.

**Why it stays.** To ask also whether the group is movable would be unsafe. The router knows only what it heard before its pause, and a fleet can be adopted and split meanwhile. An owner of 0.4.0 says nothing that rules this out, so the router could confirm a seat that moved and was lost. `INDOUBT` is a true answer, and the bug ends with the upgrade. This was reasoned, and not staged.

**Test.** The script of this name, which is expected to fail.
