# W335. Replicas began from different initial states

**How it showed.** A model tester's program began with `list(a_set)`. Each process had another order, and 30 buyers got 21 seats.

**Cause.** At a first start every member uses its own initial state, and nothing compared them.

**Fix.** A command that may be the first carries the digest of its sender's initial state. A copy with another is in doubt from that command on, and is replaced as after any lone failure. If all are, as at a replay, the group halts and keeps its log.

**Left.** Programs with other types, or in the other language, have digests that cannot be compared. The manual now has the rule.

**Test.** `clients/replicas-with-unlike-initial-states-sell-a-seat-twice`, which showed it before. Go has `clients/go-replicas-with-unlike-initial-states-sell-a-seat-twice`.

**Cost.** One pass over the initial state at the start.

**The first fix** overlooked the order of a Python dict, as a model tester showed with `clients/python-initial-dicts-in-unlike-orders-sell-a-seat-twice`. This digest now covers it.

[H332](2027-01-09-h332-equal-initial-dicts.md) was its price.
