# P111: a directory that was moved during a rollback loses its vote

**Found by** a model tester, in the cure for [W39](2027-01-09-w39-a-copy-votes.md). It is open.

**How it shows.** A lone server is upgraded, rolled back, moved with `cp`, and sells under 0.2.0. After the next upgrade it needs `force`. Nothing is lost.

**Cause.** 0.2.0 leaves the stamps, the seal and the end mark as the copy left them. No fix was tried: the files cannot show whether that copy was a move or a restore.

**Test.** `tests/bugs/recovery/a-directory-moved-during-a-rollback-loses-its-vote`.
