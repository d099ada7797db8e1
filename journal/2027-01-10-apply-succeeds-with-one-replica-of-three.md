# `apply` succeeded with one replica of three

A model tester raised `replicas` from 1 to 3 during a `hold`. `apply` exited with 0, and the group had one copy.

**Cause.** The controller does not call a group moving while a hold, or a lack of servers, keeps it as it is, and `apply` took that for done.

**Fix.** `apply` exits with 3, and says which it is, while a group that its file names has another number of servers than its `replicas`.
Calling such a group moving was the other option, but `apply` would then wait out its two minutes for nothing.

**Test.** `tests/bugs/managed/apply-succeeds-with-one-replica-of-three`.
