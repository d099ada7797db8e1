# `resume` opened a group whose repair had been lost

**How it showed.** A model tester found it. A second `resume`, or one at another replica, let a seat be sold again.

**Cause.** Only the repairing process knew of the repair, and no repair was needed.

**Fix.** The ledger keeps the history in which the repair began, and replicas remember that through a loss. `resume` first asks the ledger, and needs a repair that began after the latest loss. A read despite the halt counts at its own replica. The sender decides, so that old and new replicas do not differ. An epoch argument was considered, and would have broken every caller.

**Test.** `test_no_replica_resumes_a_lost_repair_however_often_it_tries`, `test_a_repair_that_two_replicas_share_is_not_resumed_without_its_first_half` and `TestARepeatedResumeDoesNotStandForARepair` failed with the old clients.

**Cost.** A program that resumes without looking must now read first.
