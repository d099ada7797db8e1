# H33: a full XFS disk could be neither freed nor restarted on

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** `remove` left the files at all three servers, and a stopped cache did not start again.

**Cause.** Deleting a log began by making an empty file, and so did the cache's test of its directory. XFS refuses that when it is full.

**Fix.** A log is voided by renaming its checkpoint. The cache's test accepts a refusal for lack of room.

**Tests.** `tests/bugs/disks/a-full-xfs-disk-cannot-be-freed-or-restarted`, on real XFS and on its stand-in.

**Cost, and what is left.** A server whose log was also torn must record that in an empty file, so it still does not start until there is room for one.
