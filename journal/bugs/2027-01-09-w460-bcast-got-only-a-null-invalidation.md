# W460: Lettuce with `BCAST` kept a sold seat after a null invalidation

**Found by** reading, as what [W270](2027-01-09-w270-a-null-invalidation-was-ignored.md) had left, and then staged. Lettuce's server was cut off for 4 s and missed a sale. Ten seconds after the repair, Lettuce still read the seat as free.

**Cause.** The server kept no list of what a `BCAST` client had read, so it could send only the null invalidation that Lettuce ignores. The same followed a bulk load, and a read while the feed was lost.
After a script that touched over 256 KiB of keys, the null also took the place of the named keys that were already stale.

**Fix.** A null invalidation no longer stands in for names. The server lists the keys that `BCAST` clients read under their prefixes (`feed/recent_reads.rs`), and W270's walk goes through that list too.
A script's stale keys follow its null. Both libraries file a reply under a key that the request names, so the unnamed keys beyond the limit need no name.

**Considered and dropped.** Putting these reads among the other clients' would make each change of a hot key go through all its `BCAST` readers twice.

**Tests.** `clients/lettuce-keeps-a-sold-seat-after-a-null-invalidation` now runs a second near cache with `BCAST`, and failed before.
The router has `a_read_that_is_answered_while_the_feed_is_lost_is_invalidated_at_once` and `a_stale_key_is_named_although_its_script_touched_too_many_to_list`.

**Cost.** Up to 64 MiB more at a server with `BCAST` clients. Beyond about 300,000 pairs of client and key, the oldest is invalidated early, where `BCAST` had no limit. A flush still gets only the null, as from Redis.
The work also brought [H466 and H467](2027-01-09-h466-near-caches-evict-their-server.md), and the list has [a gap](2027-01-09-w468-bcast-reads-that-are-never-named.md).
