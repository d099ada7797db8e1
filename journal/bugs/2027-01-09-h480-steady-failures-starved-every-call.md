# H480. Steady failures in `apply` starved every call

**How it showed.** A model tester's `apply` refused taken seats with `PermissionError`. At 100 calls a second for each replica, none was answered while the traffic lasted.

**Cause.** A call waited until its replica had no doubts at all, and new ones came faster than they were settled.

**Fix.** It waits only for the doubts up to its own position. A read looks at the state, and returns once that position is trusted. Otherwise Python looks again. Go gives `ErrUnavailable`, since its `look` works by side effects.

**Test.** `clients/python-steady-permission-errors-starve-every-answer`, which showed it before. Go has the same change, and no script.

**Cost.** A Go read can fail before its time is up, if its replica alone panics amid a stream of panics that all share.

**The first fix** let any lone panic do that, as a model tester showed with `clients/go-a-read-gives-up-at-once`. A Go read now waits out the present doubts once before it looks.
