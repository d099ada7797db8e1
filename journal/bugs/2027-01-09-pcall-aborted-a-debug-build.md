# `pcall` with many results aborted a debug build

**Found by** a model tester, with `pcall(unpack, ARGV)` and 100 arguments.

**Cause.** Lua 5.1's `pcall` pushes its flag without declaring room for it, and `lua-src` turns on Lua's checks of its own interface in a debug build.

**A release build is not harmed.** The results have just been moved down over the function's slot, and the stack has five spare slots besides. The same Lua, without those checks and under AddressSanitizer, returned from 1 to nearly 8,000 values at 25 depths with no report. Nothing fails, so no write is kept wrongly.

**Fix.** Debug builds compile Lua as release builds do. Passing the results through a table would have slowed every `pcall`, and moved the levels of its errors.

**Test.** `pcall_returns_any_number_of_values` aborted before.

**Cost.** Debug builds no longer check `mlua`'s calls into Lua.
