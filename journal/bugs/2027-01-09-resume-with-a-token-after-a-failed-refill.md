# A `RESUME` with a token followed a refill that had failed

**Found by** a model tester, in the cure for W69. A refill with neither `AUTH operator` nor `REFILL` got `HALTED` for every write. Its `RESUME group TOKEN EPOCH e` opened the empty group.

**Cause.** Failed writes were noted only for the user `operator`.

**Fix.** A write that gets `HALTED` is noted on any connection.

**Test:** the script `resume-with-a-token-follows-a-refill-that-failed`.

**Cost.** A connection that has tried a write to a halted group must reconnect to resume it.
