# Discarding a side that had not met the other did not halt the group

**How it showed.** An independent tester of the operator's tools cut one server of three off, forced it by mistake, and sold 40 seats there. `status` said `two_primaries`, and the tester discarded that side as it said.
The other side never stopped, and sold the 40 seats again. The manual had promised a halt.

**Cause.** A side learns of a split only from the other side. `status` and the manual let the operator discard a side before that, and even said how.

**Fix.** While any side is serving, `status` says to discard nothing yet, and to let the sides meet. Mending the links is enough if one names a server of the other. Otherwise a file whose roster has a server of each makes both call.
Both then stop, the warning goes, and the old steps end in a halt. No command or rule is new.

**Test.** `sides_that_are_made_to_meet_as_status_says_end_in_a_halt`, with sides that have no server in common. It fails without the warning. The tester's script discards without reading `status`, and so still shows the bug.
With the new first step added, it ends in `HALTED`. Nobody else has yet tried to break the routine.

**Cost.** The side that is kept stops too, until the other has been discarded and the group refilled.

**Still open.** A side that ends before the two have met tells nobody. To the other side that is exactly an evicted member which comes back with an empty disk, so no rule of the protocol can tell.
Only the operator knows, and there is no command to halt a running group. `known_issue_a_side_halts_although_the_other_ended_before_they_met` is the expected failure.
