# H132: a bulk load beside `BCAST` clients froze their server

**Found by** a model tester. With 20,000 `SET`s and 900 clients, a `PING` waited 2.7 s, and the server was evicted.

**Cause.** Each decision's keys were encoded for every client in one step, and that was not counted as work.

**Fix.** It is counted, key by key. Once one decision has had the most for one message, the other clients get a null invalidation. A `PING` then waited 0.12 s.
Spreading all the keys over many turns was dropped: it would take about as long as a feed may be silent, which ends in a null invalidation for everybody.

**Test.** `cache/a-bulk-load-beside-bcast-clients-evicts-their-server` failed before.

**Cost.** Such a load empties most near caches.
