# A publisher forges an expiry in another database

Found by a model tester. 0.4.0 has no guard at all, even for database 0. Open.

**How it shows.** A user with only `pubsub`, and every channel, is refused `__keyevent@0__:expired`. It publishes on `__keyevent@1__:expired`, and a subscriber to the common pattern `__keyevent@*__:expired` hears that a live hold has ended. Redis has no such guard either.

**Cause.** `key_of_event`, in the engine's `rules.rs`, knows only the two prefixes with `@0`.

**To try.** Refuse named users every other channel that begins with `__keyspace@` or `__keyevent@`.

**Test.** The script of this name, which is expected to fail.
