# W64: `cjson.decode` changed numbers

**Found by** a model tester, on 0.2.0.

**How it showed.** 106 of 1,000 times with fractions were read with the last bit wrong, so a script missed members by their own scores.

**Cause.** `serde_json` rounds inexactly by default.

**Fix.** Its feature `float_roundtrip`.

**Test.** `json_numbers_are_read_as_lua_reads_them` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** Long fractions take longer to read. That was not timed.
