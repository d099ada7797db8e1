# S604. A publisher forged a new owner, and got another user's token

**Found by** a model tester. A user with only `pubsub` published on `+switch-master`, and a stock Jedis pool sent its token and its sales to the address in the message.

**Cause.** The server's own channels were only left out of what it asks owners for. Any pattern such as `*` brought the message in, and it then went to every subscriber.

**Fix.** One test at delivery: a channel or pattern of the server's own carries a message only if the server wrote it. That covers `*`, shard channels, scripts, and publishers at servers of 0.4.0, which a refusal of `PUBLISH` would not. Keyspace events had the same hole, but Redis lets them be published, so a named user may do that only for a key that it may write.

**Tests.** `a-publisher-forges-a-new-owner-and-gets-a-token` in both cases, and `a-publisher-forges-a-servers-news`.
