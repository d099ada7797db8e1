# A chain of moves hid a removal from `backup`

It was what [an earlier cure](2027-01-10-a-backup-replaces-the-only-copy-of-a-group-that-was-made-again.md) had left, and a script then showed it.

**How it showed.** Between two backups, sold keys move to a group that is removed. A group of their first name is created, and merged away. The second backup replaced the only file with those sales, even if the empty piece ended up in the very group that had held it.

**Cause.** Both files show the same groups with no loss, and a piece of the same origin. Nothing recorded that the piece had begun again.

**Fix.** Each holding in the ledger keeps one version: the creation of the youngest group that began with any of its pieces. A move passes it on. A backup notes the record's version, and the next one compares the keys of any piece that has arrived since at a holding that is younger than that.

| Other option | Why not |
| --- | --- |
| Compare every piece that has moved | It would delete code, but each `split` would fail the nightly backup as soon as a moved key changed. |
| Carry the origin's identity in each piece | It changes snapshots and routes, and needs a format. |
| Count removals in the record | Any `remove` would put every moved key under suspicion. |

**Cost.** About 20 bytes for each holding. If a group both takes in a new group and is given other keys that then change, one backup needs another name. So does one after a roll call, if a group was created since the last.

**Left.** Nothing is noted by a controller or a backup of 0.4.0.

**Test.** `a-chain-of-moves-hides-a-removal-from-backup`. Its control has a healthy chain, whose file must be replaced.
