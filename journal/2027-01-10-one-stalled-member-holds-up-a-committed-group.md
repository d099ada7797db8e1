# One stalled member holds up a committed group (P612)

Found by a model tester of 0.4.0.

**How it shows.** One clock is 300 ms fast, which `status` does not report, and the third member stalls for 3 s. Every request waited for all of that.

**Cause.** The two clocks bound the group's time, but a bound wider than 100 ms was not used until the third had answered or been evicted.

**Fix.** Once the silent member has had 100 ms, a bound of up to a second is used. Deadlines are set by its later end and keys expire by its earlier, so they are late by the difference at most. That is what the eviction would have led to. The longest wait was then 0.2 s.

To take any bound would let a clock that is an hour fast lengthen holds by an hour, at any brief stall. So a wider one is still waited for, and `status` reports that clock beforehand.

**Tests.** The script of this name, and the replica's `and_only_briefly_if_that_is_too_small_to_be_reported`.
