# A group with a short timeout cost its server a place in other groups

**How it showed.** Three servers were in two groups, one with the default `evict_after_ms` and one with 50. One server was stopped for 60 ms of every 70. The default group dropped it as lagging, which it does not do by itself.
It was found while [tracing a suspicion](../2027-01-05-tracing-detection.md).

**The cause.** A server judged whether it hardly runs once for all of its groups, and by the beat of the least patient.

**The fix.** It judges that for each timing that its groups have (`link/stutter.rs`).

**The test.** The story `a_throttled_server_keeps_its_place_though_another_of_its_groups_is_less_patient` fails without the fix.

**The cost.** None is known.
