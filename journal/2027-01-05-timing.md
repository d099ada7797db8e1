# One module for timeouts, and timers that are set on purpose

**The problem.** At 20cf238 the timeouts were constants and bare multiples of the beat in some twenty files, and nothing tied them to the five seconds of promise 5.
The beat was a fifth of `evict_after` wherever it was used, so less patience meant more pings. And `Context::is_due` looked like a question but set a timer,
so the order of the terms in a condition decided when a group woke.

**Timeouts.** `timing.rs` has a method for each, in terms of either the beat or `evict_after`. Only `Timing::new` derives one from the other. The alternative was constants
counted in beats, which are shorter to write but cannot say that a timeout follows patience instead. A test shows that the timeouts still outlast what they wait
for with `evict_after` at 250 ms and the beat at 100 ms.

Two tests add up the waits: 3.65 s to drop a silent member on the most congested link, and 4.9 s from a healed cut to a view. Both allow for one slow ballot, and take round
trips to be short. They are budgets and not proofs: the simulator's slowest recovery in 4,000 seeds at 20cf238 was 3.72 s. The second sum has almost no room, and 2 s of it is `CONNECT_TIMEOUT`.

**Timers.** `is_due` is gone. A part compares `cx.now` with a moment, and calls `cx.wake_at` if it is waiting. Giving the old method a more honest name would have been less
work, but would have left the timers inside conditions. Keeping the name for the plain question was ruled out too, since a call that had been missed would have lost its timer silently.
`group/spread/` has a private `wait_until` that still does both, because that code is about to be replaced.

**No change in behaviour.** The simulator's whole summary for seeds 0 to 3,999, with the count of every branch and of all steps, was identical before and after: on top of 20cf238
(35,080,576 steps), and again on top of e0083e0.
