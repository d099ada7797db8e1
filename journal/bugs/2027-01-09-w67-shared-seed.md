# W67: one script's seed fixed other clients' draws

**Found by** a model tester, on 0.2.0.

**How it showed.** After `math.randomseed(1)`, another client's `SRANDMEMBER` drew the same member 100 times of 100.

**Cause.** Scripts and commands shared one generator, which also seeded the next request.

**Fix.** Each script gets a generator of its own for `math.random`, forked from the request's.

**Test.** `a_seed_fixes_only_its_own_scripts_numbers` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** None.
