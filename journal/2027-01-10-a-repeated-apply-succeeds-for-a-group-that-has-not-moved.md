# A repeated `apply` succeeded for a group that had not moved

A model tester applied a new roster to a stopped group, which exited with 3. After any other entry in the record, the same command exited with 0,
although the old servers had the only copies.

**Cause.** A stopped group counted only if the newest version had changed it.

**Fix.** Every group that the file names goes through [the one test of done](2027-01-10-one-test-of-done.md). A stopped one passes only if its notes have what its servers ask for.

**Cost.** A file that names a group none of whose servers answers now gives 3.

**Test.** `tests/bugs/managed/a-repeated-apply-succeeds-for-a-group-that-has-not-moved`.
