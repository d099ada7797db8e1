# P332. A plain command was taken for a runaway transaction

**How it showed.** A model tester's `INCR` waited up to 27 runs beside transactions that had a runaway script and ended with the same `INCR`. P283's cure caused it.

**Cause.** A transaction's digest was that of its last command.

**Fix.** It has a seed of its own, and covers the last sixteen commands.

**Test.** `cache/a-plain-command-waits-for-a-runaways-turn`, which showed it before.

**Cost.** Up to sixteen commands are hashed, and not one.
