# W69: `RESUME` succeeded after a refill whose writes were refused

**Found by** a model tester. Writes that came before their `REFILL` line were refused, the `RESUME` behind them said OK, and 100 seats were sold again.

**Cause.** The guard looked at the connection's present `REFILL`, and not at what had become of its writes.

**Fix.** An operator's connection remembers each group where a write failed, also inside a transaction, and refuses its `RESUME`. A line that fails before it has a group counts against every group.

The first draft counted every error. Reading `restore` showed that it expects `ERR no such key` when it renames a collection that has expired, so that error does not count.

**Test.** `a_refill_with_a_failed_line_opens_nothing_unless_that_was_for_another_group`. In `a_file_with_a_mistaken_first_line_neither_writes_nor_resumes`, one `RESUME` now gets the new error, and a connection that has not written checks the old one.

**Cost.** After one mistyped command the operator must reconnect. A `RESUME` on another connection is still the operator's word.

## `ERR no such key`

That exception let a refill with a mistyped `RENAME` open its group. It is gone: `restore` now renames a collection that has a deadline only if it is still there. The test above has that file too.
