# P111: a directory that was moved during a rollback loses its vote

**Found by** a model tester, in the cure for [W39](2027-01-09-w39-a-copy-votes.md). It is open.

**How it shows.** A lone server is upgraded, rolled back, moved with `cp`, and sells under 0.2.0. After the next upgrade it needs `force`. Nothing is lost.

**Cause.** 0.2.0 leaves the stamps, the seal and the end mark as the copy left them.

**Why there is no cure.** The files cannot show whether that copy was a move or a restore. Two ways to see that 0.2.0 has since run on it were worked out on paper: a signature in each batch's padding, and a record that is later than its file's birth. Either would give a restored copy its vote too, and hide a real loss that 0.2.0 had not reported. So it gets what any moved directory gets.

**Test.** `tests/bugs/recovery/a-directory-moved-during-a-rollback-loses-its-vote`.
