# Two Redisson clients held one lock (W628)

**Found by** a model tester of the clients, on 73ef9f96.

**How it showed.** After a `split` or `create --tag`, a client with two locks lost both after 30 s, and was not told.

**Cause.** Redisson sends one script on `test1` and `test2` at its start. Unless that gets `CROSSSLOT`, it renews all its locks in one script for ever. Those two keys were in one piece, and the locks were not, or not for long.

**First fix,** [since replaced](2027-01-10-a-redisson-client-with-many-locks-loses-them.md). That script, word for word, always gets `CROSSSLOT`. Redisson then renews slot by slot, as it did already in a fleet that parts those two keys.

| Option | Why not |
| --- | --- |
| Only in a fleet that is managed, or has several groups | A running client outlasts an `adopt` and a `split` |
| Refuse every script across slots | It breaks programs that have one group and need no tags |
| Run the renewal in each group | A script is atomic, and nothing says that this one need not be |

**Cost.** Redisson sends one renewal for each slot, and treats even one group as a cluster. Each start adds one to `errorstat_CROSSSLOT`. A release of Redisson with another probe, or with none, is not covered, and needs the cluster port.

**Test.** `two-redisson-clients-hold-one-lock`, now also with a split after the start, and through Sentinel.
