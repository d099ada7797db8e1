# The other leads in the engine

**Found by** a model tester, on 0.2.0.

**How it showed.** `ZUNION` gave another score than Redis once. The leads about a script's stack, large news and copied patterns have their own files. Those about large messages, long channels and many listings are H28 and S10, and the differences in scripts are with W63.

**Cause.** Redis adds scores from the smallest input up, and a sum of floats depends on the order.

**Fix.** The same order.

**Test.** `a_union_adds_scores_in_the_order_that_redis_does`, and a script in the comparison with Redis.

**Cost.** None.
