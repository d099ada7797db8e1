# W149: an invalidation waited behind another group's stall

**Found by** the outside check. A near cache kept a sold seat of a healthy group for 10 s, while its connection had a read of a stalled group under way.

**Cause.** An invalidation must not overtake a reply that it concerns, so it waits behind all of them.

**Fix.** Once it has waited 0.3 s, a null invalidation goes ahead. The client then holds nothing, and can be given nothing until the stall ends. The invalidation itself keeps its place.
Letting it overtake only the replies that it does not concern was dropped: the keys that scripts and `BCAST` clients read are not known in time.

**Test.** `a_client_drops_everything_if_an_invalidation_waits_behind_a_stalled_reply`, and `cache/invalidation-waits-behind-a-stalled-group`, which failed before.

**Cost.** A slow reply can empty its client's near cache.
