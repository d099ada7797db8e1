# W149: an invalidation waits behind a read of a stalled group

**Open.** **Found by** the outside check, in the first run of `cache-stalls` (seed 689083827). Release 0.2.0 has it too.

**How it showed.** `sold-seats-are-invalidated` broke six times. Tracking clients kept free seats of a group that was serving for 9.6 to 10 s after their sale,
with no null invalidation and no disconnection. The owner of another group was paused, and `evict_after_ms` was 12 s.

**Cause.** A push goes to the back of its connection's queue of replies (`client/connection/outbox.rs` in the router). So it waits for every earlier request,
and not only for the read that it concerns. A request to a stalled owner is held for 10 s.

**Test.** `tests/bugs/cache/invalidation-waits-behind-a-stalled-group` showed it in two runs of two, and on 0.2.0. It passes without the waiting read.
When it is cured, delete `trackers` from `check/plans.py`.
