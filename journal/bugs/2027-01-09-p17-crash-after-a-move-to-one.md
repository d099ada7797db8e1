# P17. A crash after a move to one server needed `force`

**Found by** a model tester, on 0.2.0.

**How it showed.** The last server was killed before its first checkpoint. Its log had everything, and the group halted.

**Cause.** A founder that may commit alone ended the proof by two disks, even if its own log showed that it had not.

**Fix.** If it was a member of the last view with a whole log, it records itself as the one keeper. The others still record none. A log with that record and no checkpoint of the epoch shows that the epoch never committed. The model has the rule.

**Tests.** `a-crash-after-a-move-to-one-server-halts-the-group`, two stories of a last server in `founders.rs`, and planted mistake 277.

**Cost.** None is known.
