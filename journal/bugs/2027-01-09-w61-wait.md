# W61: `WAIT` counted another group's members

**Found by** a model tester, at 106a1f9c. After a write to a group of three and a read from one of five, it said 4.

**Cause.** It spoke of the last group that the connection had used.

**Fix.** It gives the lowest count of all the groups that the connection has written to.

**Tests:** `wait_speaks_of_every_group_that_was_written_to`.

**Cost.** None.
