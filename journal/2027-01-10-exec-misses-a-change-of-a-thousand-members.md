# `EXEC` missed a change of a thousand members (W603)

**Found by** a model tester of the cache's answers, by reading.

**How it showed.** Two clients each watched a sorted set and took a block of 1,000 seats. Both sold the same block.

**Cause.** An owner removes a range in slices of 1,000, so that it can look at the time between them. It applied the whole slices
under the old version, and counted only the remainder. For a sorted set an empty remainder touches nothing, so the key kept its version.
Eviction goes by the same version, so such a request could also evict the key that it had just changed.

**Fix.** The first slice, which is never empty, is the one that is counted. No other edit is applied in parts.

**Options.** Making an empty removal touch its key would have cured this case, and left earlier slices under the wrong version.

**Cost.** None.

**Tests.** `tests/bugs/answers/exec-misses-a-change-of-a-thousand-members`, and in the engine's `transactions.rs` 18 commands at 24 sizes
around each slice's end, and the eviction.
