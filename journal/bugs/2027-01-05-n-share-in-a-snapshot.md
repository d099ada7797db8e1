# A snapshot with an impossible share ended a cache server

**How it showed.** The seeded test of the cache's messages was taught to alter every kind of snapshot part, and panicked within a second.

**Cause.** The fix for [S6](2027-01-05-s6-nonsense-ends-servers.md) checked a share only in a view's settings. A snapshot's header has one too. With `before = 2^64-1` the number of parts wraps to 0, and the joiner's first request divided by that, which ends the process and all its groups.

**Fix.** A `Share` is checked whenever it is decoded. Such a header cannot be read, and halts that group at that server.

**Test.** `a_snapshot_with_an_impossible_share_halts_the_group_and_not_the_server` panics without the fix.

**Cost.** None.

## Attempts to break it

An independent reviewer read the change, found nothing, and reran the review's `lying-answer-to-a-lookup-crashes-a-cache.py`, which did not show.
