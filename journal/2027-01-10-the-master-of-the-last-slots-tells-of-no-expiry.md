# The last two slots tell of no event

Found by a model tester of the fixes. [The cure of W631](2027-01-10-redissons-near-cache-never-hears-of-a-sale.md) caused it, and stays, since that left every near cache stale.

**How it shows.** A RESP3 client that names no library subscribes to one key's events at the server that it is shown as the master of slot 16383, and hears nothing.

**Cause.** One decision is made in two places. `Topology::without_replicas` lends two slots, and `Mastered` goes by the map without them.

**Fix.** `Topology::shown` gives both the map that a client is told and the slots whose events it hears. `Mastered` keeps one set of subscribers for each of the two maps. To have a lent slot's master tell everybody would give other clients those events twice.

**Test.** `the-master-of-the-last-slots-tells-of-no-expiry`.
