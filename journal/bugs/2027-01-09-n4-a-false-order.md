# N4. The side that a false order made can end unreported

**Found by** a model. It was a known issue of 0.2.0, and is partly cured. What follows is still open, up to the last section.

**How it shows.** `force` calls running servers gone. The forced side sells, and is erased before the two meet. The other side never halts: `a_side_halts_although_the_other_ended_before_they_met`.

**If the forced side's directories are all lost,** and no other server answered the order, nothing is left that differs from a plain pause. No rule can report that.

**If a record of the order is left,** its keeper finds the gone in a running view without the mark. It finds the same after an order that failed, and after [one that a later order undid](2027-01-09-w19-forgotten-and-outdated-fences.md). To tell those apart takes a second record, that the order was carried out, and a comparison of clocks. The keeper must then stop a group that it is not in, which members refuse, so that one server's stolen key cannot halt the fleet.

A keeper that is on the roster, and still has its note, does stop the group. What could yet be built is the same for one whose note has been deleted.

## Sides that can talk now meet, and both stop

**How it showed.** After a false `--gone`, a side on new servers never called the old one, and both sold for as long as nobody ran `status`. If one side did call, the other went on, since it had never named the caller and [no outsider may stop a group](2027-01-05-s4-outsider-stops-a-group.md).

**Fix.** The oldest member announces its epoch to the gone that are off the roster, while its file has them. A server that a split has stopped in a primary adds a *warrant* to its word of the split: an HMAC of its own name under the operator token. A group believes a stranger that has one. Whoever has that token is trusted with every group's data already, and a stolen key alone still stops nothing. A sleeper shows no warrant, so a false alarm reaches no further than before. Nor does a side with no order behind it: a model tester had stopped a healthy group with one wrong file under `auto_init` (`recovery/correcting-a-newcomers-file-stops-the-group`).

**Tests.** `sides_with_no_server_in_common_meet_by_themselves_and_both_stop`, `an_outsiders_word_of_a_split_counts_only_with_its_own_warrant`, and on real processes `a_side_that_was_called_gone_is_met_with_no_operator_and_ends_in_a_halt`.

**Tests that changed.** `a_split_on_disjoint_rosters_waits_for_an_operator` runs as before without warrants. With them, it demands the stop before any file names the stranger. The cache's tests of sides that never meet, the expected failure among them, now call the first side absent and not gone.

**Cost.** One member of each forced group dials each gone server until it is deleted from `[servers]`. A peer that is sent a warrant can try guesses at a weak token.

**Not built.** Nobody calls the `--absent`. An `init` of 150 groups may name dozens of servers that have nothing to do with any, and each group would call them all for good. A side that runs 0.2.0, or has another token, or TLS and no token, still goes on when a stranger tells it of a split.

## A record of the order is now enough

See [irrevocable orders](../2027-01-09-irrevocable-orders.md).
