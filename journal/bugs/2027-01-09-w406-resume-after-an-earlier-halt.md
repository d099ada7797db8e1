# W406. The manual allowed a bare `RESUME` of a group that was already halted

**Found by** a model tester.

**How it showed.** A group halted after a real loss, was stopped, and then needed `force`. The plan said that only an old disk could have lost anything, so by the manual `RESUME` was enough. The lost seat was sold again.

**Cause.** That sentence speaks only of the last epoch.

**Fix.** If any server says that the group is halted, the plan says that instead. The manual has the exception too.

**Test.** `operator/force-says-resume-is-enough-for-a-group-that-was-halted`.
