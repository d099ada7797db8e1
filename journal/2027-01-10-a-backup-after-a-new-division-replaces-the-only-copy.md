# W613: a backup after a new division replaced the only copy

A model tester moved a tag to its own group, lost every disk, recovered from the first fleet file, and refilled all but that tag.
The next backup replaced the only file with the tag's 100 sales.

**Cause.** An old copy was compared only with its namesake, or with a group that is movable now.

**Fix.** `viewsync-backup/src/replacing.rs` goes by keys. Each key of the old file has a holder in the new one, or none. It may be missing only if it has been in safe hands:
the same group with no loss, or one that a move can have taken it to with no loss. No move leads to a group that is not movable, to a piece of another
origin or of one that has been created again, and none is believed of a group that has gone. Every other lasting key must be in the new file, unchanged.

**Options.** Comparing every key that has changed groups is simpler, but each split would then stop the nightly backup. A mark of the origin's identity in each
piece would be exact, and needs a new format.

**Cost.** See [the case of a group that was made again](2027-01-10-a-backup-replaces-the-only-copy-of-a-group-that-was-made-again.md).

**Tests.** `tests/bugs/backups/a-backup-after-a-new-division-replaces-the-only-copy`, and the module's own.
