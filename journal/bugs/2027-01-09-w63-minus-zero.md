# W63: a script that passed -0 stopped half way

**Found by** a model tester, on 0.2.0.

**How it showed.** `redis.call('HINCRBY', key, field, -count)` failed when the count was 0, and half a basket stayed taken.

**Cause.** An argument was written as a score is, so it became `-0`, which is no integer.

**Fix.** It is written as `0`. Redis 7.2.11, 7.4.7 and 8.8.0 do that, and the cache calls itself 7.4. Debian's 7.0.15 passes `-0`, so the comparison with Redis failed in CI when this case was added to it. The case is now only in the engine's own test.

`redis.sha1hex` was made to hash a number's 14 digits, as Redis does, and that was undone: a model tester showed an order charged twice, because its receipt's key changed with the upgrade. The difference is documented. Two others were mended: `SELECT 0` works in a script, and an `xpcall` handler gets a command's error as a table.

**Test.** `a_command_is_passed_minus_zero_as_zero` and `select_unpack_and_xpcall_answer_as_in_redis` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** An `xpcall` handler that took a command's error for a string must read its `err`, as under Redis.
