# A sleeper stopped a healthy group, although every order was true

**How it showed.** An independent tester of the fixes found that [the fix for a side with no majority](2027-01-06-o-side-with-no-majority.md) had caused this. Servers c and d die, and are called gone. Then a is cut off, and is replaced by the rebuilt c.
The group is rebooted and forced twice. Once a's link was mended and any member's file listed a, the group stopped, and then halted with nothing missing, in 5 runs of 5.

**Cause.** A survivor of a forced side reported a split unless the primary knew the survivor's epoch to be an earlier one. After a reboot a group knows only the epoch in its notes, so two reboots made it forget the sleeper's.

**An attempt that failed.** A survivor that is off the roster reported a split only if the primary remembered further back than the survivor's epoch. That ended the needless stop in the tester's script.
A second tester then gave a false order, and rebooted the old side twice. The two sides met and did not stop, and all 40 seats were sold again, in 5 runs of 5. After such reboots the old side of a false order remembers just what the healthy group here does.
The attempt was undone, and `a_replaced_survivor_of_the_forced_side_stops_one_that_has_been_rebooted_since` fails with it.

**What is open.** The needless stop stays, since a seat that is sold twice is worse. To tell the two apart, notes would have to keep the orders behind an epoch.
The expected failures are `known_issue_a_sleeper_whose_epoch_is_forgotten_stops_nothing_when_a_file_wants_it_back`, and `known_issue_a_sleeper_stops_nothing_beside_a_server_with_a_much_older_note`, which the attempt had not cured either.

**Since cured.** See [false reports of a second history](2027-01-09-p300-false-second-histories.md).
