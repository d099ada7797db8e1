# A backup replaced the only copy of a removed group

A model tester moved gala's keys to another group, removed that by mistake, and created gala again. The nightly backup then replaced the file that had its sales.

**Cause and fix** are those of [W613](2027-01-10-a-backup-after-a-new-division-replaces-the-only-copy.md): the new gala covered the old pieces, and was never compared with them.

**Test.** `tests/bugs/backups/a-backup-replaces-the-only-copy-of-a-removed-group`.
