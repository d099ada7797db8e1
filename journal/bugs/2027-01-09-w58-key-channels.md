# W58: messages to a channel that begins with `__key` were dropped

**Found by** a model tester, at 106a1f9c. A subscriber to `__keys_changed` heard nothing.

**Cause.** A topic heard either keyspace events or publishers, by its first five bytes.

**Fix.** Such a topic hears both, as in Redis.

**Tests:** `a_channel_that_is_named_like_keyspace_events_gets_what_is_published`.

**Cost.** A keyspace pattern is also matched against published messages.
