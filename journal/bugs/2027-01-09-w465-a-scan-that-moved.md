# W465: a `SCAN` that moved to another server left groups out

**Found by** a model tester, in the last cure of [W59](2027-01-09-w59-missed-reload.md). Two servers came back with a file from before the fleet grew. A `SCAN` began at the third and went on at one of them, while the third was 0.1 s late. It ended with 60 keys of 150, and no error.

**Cause.** Only a first page waited for the servers that had never answered.

**Fix.** A later page needs such a round too. One from the last 3 s will do, as for the round of the fleet.

**Test.** `operator/a-scan-that-moves-to-an-absent-server-omits-a-group` failed before, and passed five times of five after.

**Cost.** Where every group has a prefix, a later page can take 500 ms more, at most once in 3 s, beside a silent server that has never answered.
