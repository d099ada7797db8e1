# P109: a copy from before a `force` passes for a second primary

**Open.** **Found by** the outside check, in `cache-operated-durable` (seed 1168481547). Release 0.2.0 has it too.

**How it showed.** After eight recoveries, none by a false order, two servers of three restarted on copies of their first directories. The group never mended.
`status` said `two_primaries`, and offered only to discard a side. Nothing was answered wrongly.

**Cause,** by reading. `best_state_is_the_latest` wants the highest epoch to be known to follow every other state's. An epoch that began from nothing knows of none before it.

**Test.** `tests/bugs/recovery/a-copy-from-before-a-force-passes-for-a-second-primary`. It passes if the copy is from after the order.
Three versions in which the forced founder kept its state did not show it, even after a move.
