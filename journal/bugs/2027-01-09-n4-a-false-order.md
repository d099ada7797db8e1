# N4. The side that a false order made can end unreported

**Found by** a model. It was a known issue of 0.2.0, and is still open. These are arguments: nothing was built.

**How it shows.** `force` calls running servers gone. The forced side sells, and is erased before the two meet. The other side never halts: `a_side_halts_although_the_other_ended_before_they_met`.

**If the forced side's directories are all lost,** and no other server answered the order, nothing is left that differs from a plain pause. No rule can report that.

**If a record of the order is left,** its keeper finds the gone in a running view without the mark. It finds the same after an order that failed, and after [one that a later order undid](2027-01-09-w19-forgotten-and-outdated-fences.md). To tell those apart takes a second record, that the order was carried out, and a comparison of clocks. The keeper must then stop a group that it is not in, which members refuse, so that one server's stolen key cannot halt the fleet.

A keeper that is on the roster, and still has its note, does stop the group. What could yet be built is the same for one whose note has been deleted.
