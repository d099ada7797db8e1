# A script that ran out of stack kept its writes

**Found by** a model tester, on 0.2.0, as a lead.

**How it showed.** Near the limit of the heap, `unpack` of 7,000 values failed with "too many results to unpack", and the script's earlier `SET` stayed. So did that of a script which passed `redis.call` 7,991 arguments, which Redis accepts. A script that passes a limit is promised to have no effect.

**Cause.** Only Lua's "not enough memory" counted as a limit. A stack that cannot grow is reported in five other ways, none of which says whether memory or the count of values was the reason.

**Fix.** All five refuse the request, and cannot be caught. Deep recursion is still an ordinary error, as in Redis. Judging by the size of the heap at the error was rejected: a stack doubles, so it can fail far below the limit.

**Test.** `a_script_whose_stack_outgrows_the_heap_has_no_effect` and `a_script_that_passes_a_command_more_arguments_than_fit_has_no_effect` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** `string.byte` of 8,000 bytes or more now undoes the script, where Redis raises an error that `pcall` can catch. At first `unpack` did too, until a model tester showed a script that falls back on that error. Lua gives these errors only as text, so a script that raises the same text itself is refused too.
