# A halted replica's snapshot grew at each restart

**How it showed.** A model tester found it. One sale took 10 MB after 31 restarts.

**Cause.** A log that had been passed on was wrapped in the next one.

**Fix.** Its reader keeps the log itself.

**Test.** `tests/bugs/clients/each-restart-of-a-halted-replica-makes-its-snapshot-a-third-larger`.

**Cost.** None.
