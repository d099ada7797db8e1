# H33: a full XFS disk could be neither freed nor restarted on

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** `remove` left the files at all three servers, and a stopped cache did not start again.

**Cause.** Deleting a log began by making an empty file, and so did the cache's test of its directory. XFS refuses that when it is full.

**Fix.** A log is voided by renaming its checkpoint. The cache's test accepts a refusal for lack of room.

**Tests.** `tests/bugs/disks/a-full-xfs-disk-cannot-be-freed-or-restarted`, on real XFS and on its stand-in.

**A torn log** must be recorded in an empty file, which at first still ended a start. If that cannot be made, the end mark or the seal is renamed to it. `tests/bugs/disks/a-torn-log-on-a-full-xfs-disk-ends-a-start` shows it. A model tester found that a log of 0.2.0 has neither, and never loaded (`tests/bugs/recovery/a-torn-log-of-0.2.0-on-a-full-xfs-disk-never-loads`). It now gives up the file that holds room for its next checkpoint.
