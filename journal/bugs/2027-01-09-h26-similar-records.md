# H26: a script that read similar records froze each owner

**Found by** a model tester, on 0.2.0.

**How it showed.** A script read 60,000 JSON records that differed only in a number. Two owners froze in turn, and nobody could buy for 24 s.

**Cause.** Lua 5.1 hashes at most 32 bytes of a string, so each new record was compared with all before it. Nothing looked at the time while a reply was turned into Lua's values, nor while `KEYS` and `ARGV` were.

**Fix.** Both read the stopwatch every 64 values, by the rule that also cures P32. The script is refused after 80 ms, and buyers waited 0.1 s.

**Test.** `the_stopwatch_is_read_throughout_work_on_many_items` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** Redis has patched its Lua to hash whole strings, and runs this script in 0.15 s. We would have to keep a fork of Lua for that, so such a script is refused, which the engine's page says. [H130](2027-01-09-h130-compiling-had-no-limit.md) is the same in a script's source.
