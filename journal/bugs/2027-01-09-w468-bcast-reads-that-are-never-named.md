# W468: some reads of a `BCAST` client are never named

**Found by** a model tester, as a gap in the cure of [W460](2027-01-09-w460-bcast-got-only-a-null-invalidation.md). A `BCAST` client read a seat with a script that did not name it. Its server missed the sale, and the client got only null invalidations. A library that obeys those is safe.

**Cause.** The owner is not asked which keys a `BCAST` client's script has touched. Nor is the key of a write that also reads, such as `GETEX`, noted.

**Fix.** None was tried, for lack of time. Such keys are known only from the reply, which can come after the walk that should have named them. The manual now says which keys are named.

**Test.** `cache/a-bcast-clients-script-reads-a-key-that-is-never-named` is expected to fail.

**Since then.** W468 was cured [in 0.4.0](../2027-01-09-the-clients-and-the-caches-wrong-answers.md).
