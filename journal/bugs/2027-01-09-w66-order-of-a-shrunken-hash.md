# W66: a small hash changed its order after a restart

**Found by** a model tester, on 0.2.0.

**How it showed.** A hash of 600 fields that shrank to 10 was listed in order of arrival only by servers that had loaded no snapshot meanwhile.

**Cause.** A snapshot wrote a hash or set of over 512 members in the order of their hashes, which the loader took for the order of arrival.

**Fix.** Every hash and set is written in order of arrival. The format is the same, so 0.2.0 and `restore` keep that order too. A field with the time of arrival was rejected because they would drop it. A snapshot that 0.2.0 wrote has already lost the order.

**Test.** `a_hash_that_shrinks_after_a_snapshot_is_listed_in_order_of_arrival` in the engine's tests, which failed before the fix, and the script in `tests/bugs`.

**Cost.** The thread that makes a snapshot sorts each large hash, with 16 bytes a member, and the loader inserts its members in no useful order. An empty server joined a group with one set of five million members in 10.4 s, against 6.8 s before (one run each, debug builds).
