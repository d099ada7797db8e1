# W331. A runtime error in a loop over a map left Go replicas different

**How it showed.** A model tester's `apply` met a nil pointer while it ranged over a map. Each replica had done other entries by then, and two lacked confirmed sales.

**Cause.** [W150's cure](2027-01-09-w150-one-text-at-different-steps.md) compared no states after a runtime error, to spare a pass for each. But a map's order is the process's own.

**Fix.** That exception is deleted. [H152's cure](2027-01-09-h152-a-pass-for-each-failure.md) makes it affordable.

**Test.** `clients/go-nil-pointer-in-a-sweep-leaves-replicas-different`, which showed it before.

**Cost.** A pass over the state for each burst of runtime errors.
