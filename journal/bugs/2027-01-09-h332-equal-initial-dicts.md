# H332. Equal initial dicts stopped a Python replica

**How it showed.** A model tester made the initial dict from a set, and only looked keys up. One replica of two stopped at the first sale.

**Cause.** [W335's cure](2027-01-09-w335-unlike-initial-states.md) takes a dict in another order for another state, since `apply` may use that order.

**Fix.** A command that may be the first also carries its sender's state, compressed. A replica whose own is equal but for the order takes that one. Sorting every initial dict would have changed programs that rely on its order.

**Left.** A state that does not fit in the command is still replaced by a rejoin, which [a group of two cannot do](2027-01-09-h482-an-error-in-a-view-of-two.md).

**Test.** `clients/python-equal-initial-dicts-stop-a-group`, which showed it before.

**Cost.** A group's first commands are up to 256 KiB larger.
