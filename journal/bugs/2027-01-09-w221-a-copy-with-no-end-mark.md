# W221: a copy with no end mark voted

**Found by** a model tester, by reading the cure for [W39](2027-01-09-w39-a-copy-votes.md).

**How it showed.** `rsync --inplace --delete` put back a copy that lacked the mark, and 100 of 100 seats were sold again.

**Cause.** A log did not always have a mark, so a missing one meant nothing.

**Fix.** A log gets its mark before any of its files is stamped, and keeps it. Stamps with no mark make it a copy. The mark is set aside with the log, and one that vanishes under a running server fails the log.

**Tests.** `tests/bugs/recovery/a-copy-with-no-end-mark-votes-after-rsync`, and `a_copy_that_is_put_back_over_the_same_files_is_in_doubt_until_a_checkpoint`.

**Cost.** A lone server whose mark is deleted needs `force`.
