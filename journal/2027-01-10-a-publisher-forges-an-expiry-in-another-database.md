# A publisher forges an expiry in another database

Found by a model tester. 0.4.0 has no guard at all, even for database 0.

**How it shows.** A user with only `pubsub`, and every channel, is refused `__keyevent@0__:expired`. It publishes on `__keyevent@1__:expired`, and a subscriber to the common pattern `__keyevent@*__:expired` hears that a live hold has ended. Redis has no such guard either.

**Cause.** `key_of_event`, in the engine's `rules.rs`, knows only the two prefixes with `@0`.

**Fix.** One test, `is_for_events`, says which names are for keyspace events, for subscribers and publishers alike: those that begin with `__key`. A named user may publish there only what is a true event's name, for a key that it may write. To refuse only `__keyevent@` and `__keyspace@` would have left the pattern in Redis's own manual, `__key*__:*`, open to `__keys__:hold:1`.

**Cost.** A named user cannot publish on a channel of its own that begins with `__key`. A pattern that begins with `*` is not for events alone, and nothing guards it.

**Test.** The script of this name, with three patterns, four channels, and transactions and scripts.
