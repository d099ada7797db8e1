# W609: `apply` succeeded before a group was durable

A model tester made a group of 250 MiB durable with `apply`, which exited with 0. A crash of all three servers then lost every key.

**Cause.** The controller calls a group settled once it has agreed, and `apply` waited for nothing else. The same bug had been cured for `reload` alone.

**Fix.** `apply` ends with [the one test of done](2027-01-10-one-test-of-done.md), which has the options and the cost.

**Test.** `tests/bugs/durability/apply-succeeds-before-a-group-is-durable`.
