# W638. `AUTH` as another user dropped invalidations that were due

**Found by** a model tester. A tracking connection read a seat, logged in as another user, and never heard of its sale.

**Cause.** Invalidations are filtered by the present user's keys. Only a reload dealt with a change of rules.

**Fix.** A login that changes the rules of a connection that listens sends it a null invalidation, and closes it if it has a subscription, whose messages would have had gaps. To close in both cases, as a reload does, would break a pool that shares its connections between users.

**Test.** `a-change-of-user-leaves-a-near-cache-stale`.
