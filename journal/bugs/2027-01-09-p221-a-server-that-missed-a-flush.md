# P221: a server that missed a flush kept its large files

**Found by** a model tester, in the cure for [P110](2027-01-09-p110-files-stayed-large.md).

**How it showed.** After it rejoined, an empty state took up to 93 MiB, where the manual allows 65.

**Cause.** The room ahead went by the length of the log that it had inherited, and it never saw the state shrink.

**Fix.** A process's first checkpoint forgets that length. The files then took 39 MiB.

**Test.** `tests/bugs/operator/a-server-that-missed-a-flush-keeps-its-disk`.
