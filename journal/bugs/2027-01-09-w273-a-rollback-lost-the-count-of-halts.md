# W273: a rollback made an old refill file good again

**Found by** a model tester. A group was restored, rolled back to 0.2.0, upgraded and restored again. The first refill's file was then taken, and a sold seat was sold again.

**Cause.** The epoch that a refill must name counted the group's `HALT`s, and 0.2.0 drops that count.

**Fix.** A `HALT` raises the count to at least the epoch's age, in quarters of a second. So a number recurs only if the count was lost and the clocks were also put back to that very moment.
A random number was dropped on paper: an owner could no longer tell an earlier epoch from a mistyped one.

**Test.** `operator/an-upgrade-makes-an-old-refill-file-good-again` failed before. The tester's other form restored half way through an upgrade, which [is now refused](2027-01-09-w78-an-abandoned-refill-outlived-a-restore.md).

**Cost.** None.
