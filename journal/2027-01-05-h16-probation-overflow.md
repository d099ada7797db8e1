# H16, in part: lowering `evict_after_ms` overflowed a shift in probation

**How it showed.** A server that had crashed three times under a timeout of 5 s was kept out for 172 s once the timeout was lowered. After four crashes its donor panicked, in a build with overflow checks.

**The cause.** Strikes are kept as the time at which all are forgiven, and were read back in units of the present timeout, with no ceiling.

**The fix.** The count is clamped to the seven strikes that it was always meant to stop at (`join/damping.rs`).

**The test.** The story `failures_under_a_long_timeout_keep_a_server_out_no_longer_once_it_is_lowered`, which is the review's case, and panics without the fix.

**The cost.** None.

## Attempts to break it

An independent reviewer took the clamp out, and found that the story still passes in a build without overflow checks. The unit test `a_lower_timeout_makes_no_more_strikes_than_the_most` now asserts the ceiling itself.
