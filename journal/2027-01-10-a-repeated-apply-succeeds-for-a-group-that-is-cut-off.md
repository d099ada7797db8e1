# A repeated `apply` succeeded for a group that was cut off

A model tester, reading the cure for W609, cut a group's servers off from the directory, and repeated `durable = true`. It exited with 0, and a crash lost 100 later sales.

**Cause.** The goal was whatever the group's servers asked for, and these had never heard of the change.

**Fix.** Only the wishes of servers that the controller has just seen following the version count. With none, `apply` exits with 3.

**Test.** `tests/bugs/managed/a-repeated-apply-succeeds-for-a-group-that-is-cut-off`.
