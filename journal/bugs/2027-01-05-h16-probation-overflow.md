# H16, in part: lowering `evict_after_ms` overflowed a shift in probation

**How it showed.** A server that had crashed three times under a timeout of 5 s was kept out for 172 s once the timeout was lowered. After four crashes its donor panicked, in a build with overflow checks.

**The cause.** Strikes are kept as the time at which all are forgiven, and were read back in units of the present timeout, with no ceiling.

**The fix.** The count is clamped to the seven strikes that it was always meant to stop at (`join/damping.rs`).

**The test.** The story `failures_under_a_long_timeout_keep_a_server_out_no_longer_once_it_is_lowered`, which is the review's case, and panics without the fix.

**The cost.** None.

## Attempts to break it

An independent reviewer took the clamp out, and found that the story still passes in a build without overflow checks. The unit test `a_lower_timeout_makes_no_more_strikes_than_the_most` now asserts the ceiling itself.

A second reviewer **broke the bound again**, by repeating every sequence of up to seven tokens and measuring the table that the parser built. A comma between a key and its `=` reset the count, while the parser kept the key.
Twelve repeats built 637 levels. Rather than foresee each way in which the parser goes on after an error, text with an error of syntax is now refused by a pass that builds nothing. The same search then found nothing deeper than 53.
`a_comma_after_a_key_does_not_hide_how_deeply_a_file_is_nested` aborted before that. The cost is one more pass over each file and agreed table.
