# W271: an ioredis subscriber was deaf for good after a cut

**Found by** a model tester. ioredis 6.1 ended up connected with no subscription, and 5.11 died of an unhandled rejection.

**Cause.** It reconnected while its server was still cut off, and its `SUBSCRIBE` got `CLUSTERDOWN` and a disconnection. It restores only what its last connection had confirmed.

**Fix.** Such a subscription is confirmed, and the connection is closed 0.3 s after its last one. A client sees the same if the cut begins just after it has subscribed, so it has nothing new to handle.
An immediate close would lose a `PSUBSCRIBE` that follows. Holding the command until the group is back would run into the manual's own `commandTimeout`.

**Tests.** `clients/ioredis-subscriber-is-deaf-after-a-cut`, with both versions, and `a_client_that_subscribes_to_a_lost_feed_is_closed_once_it_has_restored_every_subscription`.
`listeners_are_told_when_their_server_cannot_follow_a_group` demanded the error, and now demands the close. [W55](2027-01-09-w55-cut-off-psubscribe.md)'s script is unchanged.

**Cost.** No error says why such a subscriber keeps being disconnected.
