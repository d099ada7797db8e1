# A test of a slow owner ran out of steps

**How it showed.** `an_owner_whose_application_is_far_behind_loses_its_keys` failed in 1 of 160 runs beside twelve busy loops.

**Cause,** by reading. The test lets the two followers work five times, each until they have been idle for 1 ms. A takeover needs four of those turns if every message arrives within its millisecond, so two late ones failed it.

**Fix.** The owner's work and the five suspicions are unchanged. Afterwards the followers may finish a takeover that has begun. With the owner's report of its backlog taken out, the test still fails.
