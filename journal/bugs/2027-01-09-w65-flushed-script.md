# W65: a flushed script came back

**Found by** a model tester, on 0.2.0.

**How it showed.** After `SCRIPT FLUSH` at one owner, an earlier owner that got the keys back ran the script again.

**Cause.** The command cleared the compiled scripts of the server that ran it. Applying its edit did not.

**Fix.** Every copy of the keyspace counts the flushes that it applies, and compiled scripts count only until the next. The command has no path of its own any more.

**Test.** `a_flush_at_another_owner_removes_what_this_one_has_compiled` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** None.
