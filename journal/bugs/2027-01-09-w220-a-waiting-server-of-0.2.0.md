# W220: the lock missed a server of 0.2.0 that was waiting

**Found by** a model tester, by reading the cure for [W26](2027-01-09-w26-no-lock-on-the-directory.md).

**How it showed.** A lone member on 0.2.0 waited for its fleet. This build started on the same volume, and the fleet returned. Each process sold all 100 seats. On a roster of three, the other members took only one of them.

**Cause.** That release takes no lock, and opens no segment until its first write.

**Fix.** It does replace the room for its next checkpoint every five seconds. So a start hides that file for 5.5 s, and refuses the directory if it comes back. That is done only for a roster of one in a larger fleet, and only if 0.2.0 was the last to start there.
Fencing the old process was rejected on paper: after a failed write it opens the log afresh, and whatever stopped that would stop a rollback too.

**Test.** `tests/bugs/recovery/an-upgrade-that-overlaps-a-waiting-0.2.0-loses-sales`.

**Cost, and what is left.** Such a server's first start after the upgrade takes 5.5 s more. A process of 0.2.0 that is paused or still loading leaves no trace.

**A hole in the cure.** It first went by the lack of an end mark, which a rollback leaves in place. A model tester sold 100 seats twice so, in `a-second-upgrade-overlaps-a-waiting-0.2.0`. It now goes by [the tripwire](2027-01-09-w222-a-copy-during-a-rollback.md).
