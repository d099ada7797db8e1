# A sleeper stopped a healthy group, although every order was true (partly open)

**How it showed.** An independent tester of the fixes found that [the fix for a side with no majority](2027-01-06-o-side-with-no-majority.md) had caused this. Servers c and d die, and are called gone. Then a is cut off, and is replaced by the rebuilt c.
The group is rebooted and forced twice. Once a's link was mended and any member's file listed a, the group stopped, and then halted with nothing missing, in 5 runs of 5.

**Cause.** A survivor of a forced side reported a split unless the primary knew the survivor's epoch to be an earlier one. After a reboot a group knows only the epoch in its notes, so two reboots made it forget the sleeper's.

**Fix.** A survivor that is off the roster reports a split only if the primary remembers further back than the survivor's epoch, and yet does not know of it. A primary that remembers only higher epochs proves nothing.

**Test.** `a_sleeper_whose_epoch_is_forgotten_stops_nothing_when_a_file_wants_it_back` fails without the fix. The tester's script no longer shows the stop in any of its three forms.

**Cost.** No format changes. After a false order, a replaced survivor of the forced side no longer stops an old side that has since formed anew and then been rebooted as a whole. That side has then halted for its reboot already.
The survivor keeps its state and asks for a choice, as it did before the earlier fix. The comparison rests on the epochs' numbers, so a wrong clock can bring back either the needless stop or that silence.

**What is open.** A server that joins with a note from before the first order makes the group seem to remember that far back, and the stop returns: `known_issue_a_sleeper_stops_nothing_beside_a_server_with_a_much_older_note`.
The earlier fix stays, since without it the old side goes on selling seats that the forced side has sold, which is worse than a needless halt.

**Who tried to break it.** Nobody but its author has yet. Five of the tester's stories of false orders, run again with this fix, still stop or halt the group.
