# W222: a copy that undid the writes of a rollback voted

**Found by** a model tester, in the cure for [W110](2027-01-09-w110-one-write-damaged-on-two-disks.md).

**How it showed.** A lone server's directory was copied, 0.2.0 sold 100 seats in it, and the copy was put back in place. After the next upgrade all were sold again.

**Cause.** 0.2.0 does not move the end mark, and the seal, which had noticed `cp`, was gone.

**Fix.** A start leaves a stamped file that 0.2.0 deletes, since it looks like the draft of a save. If that comes back with another birth time, every log is a copy. Unlike the seal, it does not depend on how the copy is written.

**Test.** `tests/bugs/recovery/a-copy-put-back-during-a-rollback-votes`.

**What is left.** A copy that is both taken and put back in place during one rollback leaves no trace, as under 0.2.0 alone.
