# W60: `EXEC` ran unguarded after a refused `WATCH`

**Found by** a model tester, at 106a1f9c. A `WATCH` with a key of over 8 KiB was refused, and the transaction behind it overwrote another client's write.

**Cause.** Only `WATCH`'s own code marked the failure, and sizes are checked before it. A `WATCH` of over 16 MiB had the same fault.

**Fix.** The one place that refuses commands marks it.

**Tests:** `a_watch_that_is_refused_for_its_size_lets_no_transaction_run`.

**Cost.** None.
