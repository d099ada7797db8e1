# W270: Lettuce and Redisson kept a sold seat after a null invalidation

**Found by** a model tester. A near cache's server was cut off for 4 s and missed a sale. The library went on reading the seat as free.

**Cause.** The server said so only with a null invalidation. Redis sends that only for a flush, and these two libraries ignore it.

**Fix.** After a gap or a lost feed, the server also names each key of which the client may have a copy. That walk has its own share of the server's time. The keys stay tracked, since Lettuce can store a value after its invalidation.
Closing the connection was dropped on paper: a near cache answers without it.

**Tests.** `clients/lettuce-keeps-a-sold-seat-after-a-null-invalidation` and its twin for Redisson, which failed for the tester.

**Cost.** One more message for each tracked key, at each loss. `BCAST` clients, and scripts that touch over 256 KiB of keys, got only the null until [W460](2027-01-09-w460-bcast-got-only-a-null-invalidation.md).
