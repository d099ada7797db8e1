# Discarding a side that had not met the other did not halt the group

**How it showed.** An independent tester of the operator's tools cut one server of three off, forced it by mistake, and sold 40 seats there. `status` said `two_primaries`, and the tester discarded that side as it said.
The other side never stopped, and sold the 40 seats again. The manual had promised a halt.

**Cause.** A side learns of a split only from the other side. `status` and the manual let the operator discard a side before that, and even said how.

**Fix.** While any side is serving, `status` says to discard nothing yet, and to let the sides meet. Mending the links is enough if one names a server of the other. Otherwise a file whose roster has a server of each makes both call.
Both then stop, the warning goes, and the old steps end in a halt. No command or rule is new.

**Test.** `sides_that_are_made_to_meet_as_status_says_end_in_a_halt`, with sides that have no server in common. It fails without the warning. The tester's script discards without reading `status`, and so still shows the bug.
With the new first step added, it ends in `HALTED`.

**An independent tester then tried the routine.** All of 27 random runs ended halted. One story broke it, in 5 runs of 5: only a, of the side a, b and c, met the other side, while b and c went on serving out of the operator's reach.
`status` gave no warning, since it saw no primary. The operator discarded the other side, a crashed and so forgot the split, and 40 seats were sold again. Without the crash, or with b and c in reach, the group halted.
Now `status` also warns while any server in the view or on the roster of a side is silent. The test is `status_warns_for_as_long_as_servers_of_a_side_are_silent`, and the tester's script now gets the warning. Once its operator restores the way to b and c, as the warning says, it ends in a halt. Another independent tester confirmed that this story now gets the warning, and found the bug in the last section.

The tester also put a lost side's sales back with the manual's only command for that, the refill's, while another group with the same prefix was halted. The open group refused every line with `NOTHALTED`, the manual's `grep` hid that,
and all 22 seats were sold twice, in 3 runs of 3. With a healthy sibling they were not. The manual now gives this case its own steps, as an ordinary client and with no reply hidden, and no code has changed.
`sales_are_put_back_into_an_open_group_by_an_ordinary_client_while_its_sibling_is_halted` holds them. The tester's script has the old command built in, and so still shows the bug. With the new steps, no seat is sold twice.

**Cost.** The side that is kept stops too, until the other has been discarded and the group refilled. While a server of either side is down, the warning stays, and the operator must stop the clients by hand.

**Still open.** A side that ends before the two have met tells nobody. To the other side that is exactly an evicted member which comes back with an empty disk, so no rule of the protocol can tell.
Only the operator knows, and there is no command to halt a running group. `known_issue_a_side_halts_although_the_other_ended_before_they_met` is the expected failure.
A [later fix](2027-01-06-o-side-that-ended-unmet.md) covers a forced side that has kept a note.

## A side with no majority that is off the roster could not meet the other

**How it showed.** An independent tester, who was trying to break the second fix, forced c by mistake and replaced a and b with x and y, as `force` advises. a and b sold 40 seats, b crashed, and the links healed.
a was up with its state and talked to the forced side, which never stopped, and sold the 40 seats again, in 6 runs of 6. `status` said `STILL SERVING`, but a roster with a server of each side did not help, since that move waits for a, which will not learn.
When the group was forced onto servers that had no note, `status` said `ok`, and advised restarting a to discard "an earlier group of the same name", in 5 runs of 5.
Both sides did stop if nobody crashed, if a was left on the roster, or if b was restarted before the links healed. The bug is older than either fix.

**Cause.** `split_with` in `group/recovery/mod.rs` wants the primary's agreed roster to list the server. To be among those that its view called gone does not count, and nor does a file's wish.
`GroupOverview::merge` takes any such state of another identity for a leftover, without looking at whom the view called gone.

**Fix.** It has [its own entry](2027-01-06-o-side-with-no-majority.md).
