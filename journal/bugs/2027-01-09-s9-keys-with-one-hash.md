# S9: keys with one hash crashed every owner

**Found by** a model tester, on 0.2.0.

**How it showed.** 1,600 keys of 8 KiB with one hash and one deadline made each owner panic, again after every restart.

**Cause.** The sweep took all keys of one hash as one request, passed its 12 MiB, and expected success.

**Fix.** Each key is now a request of its own, and a look gives at most 64. No stored format changes, so a poisoned group starts. A secret hash was rejected: `SCAN`'s cursors rest on one order at every server, and the sweep must be bounded anyway.

**Test.** `more_keys_with_one_hash_than_a_request_may_write_expire_in_small_decisions`, and the script in `tests/bugs/stress`.

**Cost.** A little more work for each expired key, not timed. Keys with one hash still come in one page of `SCAN`, and a sweep still walks over those of them that are not due.
