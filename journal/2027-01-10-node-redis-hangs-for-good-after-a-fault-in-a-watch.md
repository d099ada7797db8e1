# node-redis hangs for good after a fault in a watch

**Found by** a model tester, on fe8d3bce.

**How it showed.** Under load, a client with the manual's settings ended no command again after its owner was paused. A kill between `WATCH` and `GET` repeats it in about two runs of three. It does so on 0.4.0, and on Redis 8.8 with Sentinel.

**Cause.** In node-redis 6.4, `releaseClientLease` sends `RESET` on a connection that is watching, and gives the lease back only if that succeeds. There is one lease.

**Open.** The owner is dead by then, so no server can help. The manual now says to watch on a client that takes no lease, which `CASE=own` plays.

**Test.** `node-redis-hangs-for-good-after-a-fault-in-a-watch`.
