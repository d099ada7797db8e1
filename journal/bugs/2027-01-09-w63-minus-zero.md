# W63: a script that passed -0 stopped half way

**Found by** a model tester, on 0.2.0.

**How it showed.** `redis.call('HINCRBY', key, field, -count)` failed when the count was 0, and half a basket stayed taken.

**Cause.** An argument was written as a score is, so it became `-0`, which is no integer.

**Fix.** It is written as `0`. Three other differences at the same border were mended: `redis.sha1hex` hashes a number's 14 digits, `SELECT 0` works in a script, and an `xpcall` handler gets a command's error as a table.

**Test.** `a_command_is_passed_minus_zero_as_zero` and `select_sha1hex_and_xpcall_answer_as_in_redis` in the engine's tests, which failed before the fix, and the script in `tests/bugs`. The comparison with Redis has all four, and passed against 8.8.0.

**Cost.** An `xpcall` handler that took a command's error for a string must read its `err`, as under Redis.
