# A backup replaced the only copy of a group that was made again

A model tester, reading the cure for W613, removed gala, created it again and merged it into seats. The next backup replaced the only file with gala's sales.

**Cause.** The first cure believed in a merge if any group of the old file was still there. Neither file can tell that from a removal, a creation and a merge.

**Fix.** The keys of a group that has gone are always compared. The other option is to carry the origin's identity with each piece, which changes the record, the snapshots and the backups.

**Cost.** After a `merge`, a backup does not replace a file from before it if a lasting key of the merged group has since changed or gone. The operator moves that file away, once.

**Left.** The giver may still be there, while its piece has gone through a group that was removed, and the origin has been made again and merged away, all between two backups. [That is now cured](2027-01-10-a-chain-of-moves-hides-a-removal-from-backup.md).

**Test.** `tests/bugs/backups/a-backup-replaces-the-only-copy-of-a-group-that-was-made-again`.
