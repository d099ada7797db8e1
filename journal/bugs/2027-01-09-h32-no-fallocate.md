# H32: no write worked on a file system without `fallocate`

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** On empty ext3 disks, every write got `MISCONF`.

**Cause.** The room for the next checkpoint was taken only with `fallocate`, and its refusal counted as a full disk.

**Fix.** Where the file system has no such call, zeros are written, as `posix_fallocate` does.

**Tests.** `tests/bugs/disks/no-write-works-without-fallocate`.

**Cost, and what is left.** On such a file system, each checkpoint is written twice.
