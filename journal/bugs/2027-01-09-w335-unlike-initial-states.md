# W335. Replicas began from different initial states

**How it showed.** A model tester's program began with `list(a_set)`. Each process had another order, and 30 buyers got 21 seats.

**Cause.** At a first start every member uses its own initial state, and nothing compared them.

**Fix.** A command that may be the first carries the digest of its sender's initial state. A copy with another is in doubt from that command on, and is replaced as after any lone failure. If all are, as at a replay, the group halts and keeps its log.

**Left.** Programs with other types, or in the other language, have digests that cannot be compared. The manual now has the rule.

**Test.** `clients/replicas-with-unlike-initial-states-sell-a-seat-twice`, which showed it before. Go has the same change, and no script.

**Cost.** One pass over the initial state at the start.

**The first fix** overlooked the order of a Python dict, as a model tester showed with `clients/python-initial-dicts-in-unlike-orders-sell-a-seat-twice`. This digest now covers it.

**H332 is its price, and is open.** A program that never uses that order now has replicas replaced too, and in a view of two none can be. The double sale was worse, so the cure stays.
