# W52: new subscribers starved a server's feed

**Found by** a model tester, at 106a1f9c. With 100 new subscribers a second and a round trip of 40 ms, a server got no news, and a tracked seat that was sold was not invalidated.

**Cause.** Each change of interest dropped the reply in flight. Once the feed counted as lost, tracked reads went on, and a loss was told only once.

**Fix.** W52 to W55 share one rule, in `feed/mod.rs`: a listener gets every change, or is told as soon as a feed that it needs breaks, and for as long as it stays broken.

- A question that carries an interest is answered at once, so it is now heard out. Only one that the owner is holding is replaced.
- A tracked read waits until an owner has *answered* for an interest in every key. Dropping replies used to stand in for that.
- A read that is answered while its feed is lost is followed by its invalidation, or by a null one under `BCAST`.
- The first news after a loss counts as a gap if it is for an older interest.

**Considered and dropped.** Refusing tracked reads while the feed is lost would fail sales that are scripts, and would miss a transaction that was queued before the loss.

**Tests:** `news_is_taken_although_clients_have_subscribed_since_it_was_asked_for` and `a_read_that_is_answered_while_the_feed_is_lost_is_invalidated_at_once`.

**Cost.** `SUBSCRIBE` can take two round trips instead of one.
