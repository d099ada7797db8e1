# `restore` understated the age of a backup

A model tester refilled the sales of the span that `restore` named. That was rounded down, to minutes or hours, so 100 seats were sold again.

**Fix.** It gives whole seconds, rounded up, and the Unix time from which to refill.

**Test.** `tests/bugs/backups/restore-understates-the-age-of-a-backup`.
