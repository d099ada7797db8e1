# A `RESUME` with a token followed a refill that had failed

**Found by** a model tester, in the cure for W69. A refill with neither `AUTH operator` nor `REFILL` got `HALTED` for every write. Its `RESUME group TOKEN EPOCH e` opened the empty group.

**Cause.** Failed writes were noted only for the user `operator`.

**Fix.** A write that gets `HALTED` is noted on any connection.

**Test:** the script `resume-with-a-token-follows-a-refill-that-failed`.

**Cost.** A connection that has tried a write to a halted group must reconnect to resume it.

**A changed test.** 8 of 300 `--cache` seeds (32, 43, 47, 56, 105, 166, 199, 217) then failed `cache-serves`, because the simulator's buyers resumed a group on the connection that had met the halt, which is now refused.
They now open another for it. The limit is the same, and the answer to a `RESUME` no longer counts as a buyer served.
