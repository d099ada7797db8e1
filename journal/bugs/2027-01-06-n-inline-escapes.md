# Two escapes in inline commands were stored as letters

**How it showed.** An independent tester of the clients saw it by reading, and a test confirmed it. `redis-cli` prints the bytes 7 and 8 as `\a` and `\b`. In an inline command those became `a` and `b`, so a value that was copied out and put back by a refill would have changed.

**Cause and fix.** `unescape` lacked the two, and now has them.

**Test.** The inline command in `viewsync-resp/tests/codec.rs` has gained both, and fails without the fix.

**Cost.** None.
