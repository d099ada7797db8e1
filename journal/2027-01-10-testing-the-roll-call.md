# Testing the roll call

A model tester found three bugs in [the roll call](2027-01-10-the-roll-call.md). All concern a server that added itself with `--seed`, and that neither the adopted record nor the operator's file lists.

- [A server of the last release drops another from the roll](2027-01-10-a-server-of-the-last-release-drops-another-from-the-roll.md)
- [`recover` overlooks a server that joined by itself](2027-01-10-recover-overlooks-a-paused-server-that-joined-by-itself.md)
- [A server that the record has lost exits at its start](2027-01-10-a-server-that-the-record-has-lost-exits-at-its-start.md)

**What held.** In 123 random rounds of moves, lost disks, saved files and `recover`, every key was served and none was sold twice. Of 42 adoptions from an old disk, 38 recovered, and 4 met the third bug. 8,915 listings beside splits, merges, kills and pauses were whole. TLS, sidecars and cuts were not tried.

**Leads.** A lost edit that replaced a server at the same address leaves the new one unable to start. If one of two forgotten groups of a prefix is destroyed, nothing says that its half has no group. A roll call drops the note of a split, so a repeat may move three quarters.

## A scene that rested on a race

`a-roll-call-waits-for-a-server-that-the-record-has-lost` failed once in CI, and 13 times in 16 on a busy machine: its group of one did not restart. That needs consent from four fifths of the fleet, and the script's old disk was known for a copy, which gives none. Four of five sufficed only if the group asked before the roll call had added the silent sixth server. Starting the other copy's server first made it fail every time.

That wait is [a stated rule](../docs/promises.md#what-the-rules-cost), so the scene was wrong. The disk is now rolled back in place, which is also the harder fault, and `CASE=late` plays the order that failed. The verdict is unchanged, and a model that did not write the change found it as strict. What follows that wait, which `recover` says to end with `--absent`, has no test.
