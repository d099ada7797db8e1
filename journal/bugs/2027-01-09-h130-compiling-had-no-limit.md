# H130: compiling a script had no limit of time

**Found by** reading, after H26. Five scripts of 7,000 nearly equal strings each silenced the owner for 0.94 s, and it was evicted.

**Cause.** Lua's compiler was given the whole source at once, and no hook runs in it.

**Fix.** It is given 1 KiB at a time, and the stopwatch is read for each. The same scripts are refused, and the owner was silent for 0.09 s.

**Test.** `a_script_that_is_slow_to_compile_is_refused_by_the_stopwatch` failed before.
