# P274: an operator's `SCAN` ended a restore

**Found by** a model tester. `restore` failed with "another restore or refill has changed group" while another connection only read.

**Cause.** The read removed an expired key, and any edit counted as another refill's.

**Fix.** Only a command that writes counts. The sweep, which removes the same keys, never did.

**Test.** `operator/an-operators-scan-ends-a-restore` failed before. There is no cost.
