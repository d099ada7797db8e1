# P32: one command on a large sorted set ran for three times the limit

**Found by** a model tester, on 0.2.0.

**How it showed.** With two million members, one `ZREMRANGEBYSCORE` held the owner for 276 ms.

**Cause.** Commands that list or remove many members paid their steps first, at a price that suits a warm cache, and never looked at the time again.

**Fix.** Paying first only refuses the hopeless early. The work itself now reads the stopwatch every 64 items. The owner removes a range in slices of 1,000, while replicas still get one edit. A first attempt sent an edit for each slice, and failed `a_small_change_to_a_large_value_is_a_small_decision`.

**Test.** `the_stopwatch_is_read_throughout_work_on_many_items` in the engine's tests, which failed before the fix, and the script in `tests/bugs`. `a_long_range_is_removed_whole_or_not_at_all_whenever_the_time_runs_out` covers the slices.

**Cost.** A removal that took over 80 ms used to succeed, and is now refused as the manual says. Undoing it takes nearly as long again: the owner was held for 152 ms in all (a debug build).
