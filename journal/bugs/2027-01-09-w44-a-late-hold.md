# A late `hold` undid a release or an extension

**How it showed.** A model tester found it. A copy that had timed out at a paused server ran after the buyer had gone on.

**Cause.** `hold` set the deadline afresh, and nothing recorded that it had run.

**Fix.** The basket's order counts attempts, and each runs once. Only a caller that is still waiting learns the next number. `release` ends the basket. Making `taken` final would have been simpler, but an existing test asks again with one basket. The scripts derive the order's key, so callers that pass only seats still work.

**Test.** `test_a_late_copy_of_a_hold_changes_nothing` failed with the old scripts.

**Cost.** A small hash for each basket, for a day. A released basket cannot be held again.
