# H331. Two wrong replicas kept the right one out

**How it showed.** A model tester had two replicas fail once at one command, and closed the third just after they had asked it. No call worked again, not even a repair.

**Cause.** A copy that knew itself wrong waited for a right one, and gave no snapshot, so none could join.

**Fix.** When every member of the view is wrong, and a member has gone since, each is in doubt again. That halts the group, as it would have had the third gone a moment sooner.

**Test.** `clients/two-wrong-replicas-keep-the-right-one-out`, which showed it before.

**Cost.** The third's saved state is not used, so its last commands must be put back.

**The first attempt** failed that script when only one of the two had learnt that it was wrong.
