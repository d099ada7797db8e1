# W171. A second SIGTERM made `dev` kill its servers while they saved

**Found by** a model tester of the operator's tools, by reading.

**Cause.** `serve` had been changed so that only SIGINT ends a save. The launcher has its own wait, which was missed.

**Fix.** It waits for the same signal as `serve`. There is no cost.

**Test.** `further_sigterms_cut_no_save_short` fails without the fix, and passed 36 runs with it.
