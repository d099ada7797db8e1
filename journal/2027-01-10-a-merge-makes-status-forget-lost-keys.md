# A merge made `status` forget lost keys (H614)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** Half of the seats had no group after an audit. Once their source was merged away, `status` and `backup` exited with 0.

**Cause.** Keys with no group were noted in their source's entry, and went with it.

**Fix.** No key is left with no group. It returns to its source, which halts, and so cannot be merged until it is refilled. Such keys in a record of 0.4.0 begin a roll call. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/a-merge-makes-status-forget-lost-keys`, which looked for the words KEYS ARE LOST, and now refills the piece that comes back.
