# W400. A record that missed an order during a rollback looked whole

**Found by** a model tester, by reading.

**How it showed.** Six outsiders of ten servers answered a true `force` while they were rolled back to 0.2.0, which records nothing. The plan said `CANNOT BE FENCED`. They were upgraded again, and gave the gone a quorum, and those sold all 100 seats again.

**Cause.** Only a missing or copied record had a gap.

**Fix.** The file that 0.2.0 deletes at its start now holds a random number, which the record repeats. If they differ, the record has a gap. A flag in memory would not do, since a crash can come between the two files' writes.

**Cost.** A second upgrade is like the first: a server counts towards a group's quorum only once it has caught up, or seen the group run.

**Test.** `recovery/an-order-during-a-rollback-is-forgotten`.
