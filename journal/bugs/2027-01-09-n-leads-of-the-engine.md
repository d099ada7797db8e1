# The other leads in the engine

**Found by** a model tester, on 0.2.0.

**How it showed.** `ZUNION` gave another score than Redis once. The leads about a script's stack, large news and copied patterns have their own files. Those about large messages, long channels and many listings are H28 and S10, and the differences in scripts are with W63.

**Cause.** Redis adds scores from the smallest input up, and a sum of floats depends on the order.

**Fix.** The same order.

**Test.** `a_union_adds_scores_in_the_order_that_redis_does`, and a script in the comparison with Redis.

**Cost.** None.

## A shrunken collection kept its room

100,000 sorted sets that shrank from 30 members to one held 150 MiB, and counted 48. A leaf never gave up its capacity. It now does once it is under a quarter full. `a_tree_that_has_shrunk_gives_up_its_room` failed before that. They now hold 43 MiB.
