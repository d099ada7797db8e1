# S6: a peer's nonsense ended servers, or made one loop

**How it showed, and why.**

1. A first view whose `app` was not TOML ended every cache that installed it. It was in their notes by then, so the census failed at each later start too.
2. Two bytes that a member broadcast could not be decoded, and ended every other cache in its group. A snapshot part was treated alike.
3. An answer to a lookup with `share.before = 2^64-1` panicked when the share was written back into the fleet.
4. With an `evict_after` of 200.001 ms, `Links::rescues` gave a deadline less than a microsecond away. That rounded to now, so `Node::poll` never returned.

**Fix.** `Replica::handle` cannot fail. Whatever it cannot read halts that group at that server and is logged, and the other groups go on. To skip it would be wrong between builds, where it may be a sale.
A view with unreadable settings gives the group no share of the keys, and a snapshot's header does not lift a halt. For a note with unreadable settings the plan takes the file's share, so the server starts and the members ask for
readable settings again. A share of 2^24 parts or more is unreadable. A rescue is waited for only if its time is after now.

**Tests.** Each failed before the fix: the four in `viewsync-cache/src/replica/nonsense_tests.rs`, and `a_rescue_that_is_less_than_a_microsecond_away_is_not_waited_for` in `link/heartbeat.rs`.

**Cost.** A faulty member can halt its group until an operator refills and resumes it. Before, it ended the processes, and so every group on them.

## The fuzzers

They had never reached relays, direct messages, outsiders, the cache's messages or the records of `Owners`. The target `outsiders` now covers the first three, and seeded tests in the two crates cover the rest.
The test of `Owners` found that a donor's log with an `applied` near 2^64 overflowed, which panics in a build with overflow checks. Such logs are no longer taken up: `a_donors_log_that_is_longer_than_any_can_be_is_not_taken_up`.
After that, 200,000 seeds of each found nothing. [Longer runs](../fuzzing.md) have followed.

## Tests that changed

`replica/tests.rs` and `queue/tests.rs` no longer unwrap the result of `handle`, which has none.

## Attempts to break it

An independent reviewer reran the review's four reproductions, and none showed.

**It broke with `RESUME`.** If one member alone could not read a message or a part of a snapshot, it alone halted, and `RESUME` opened it again without that data. A refill does not mend it, since an owner
broadcasts only what changes. It could then sell a seat twice, where before the fix it had exited. Now a member that has skipped something broadcasts a digest of it (`skipped.rs`), and `RESUME` opens that member only once all
have the same digest. Otherwise it stays halted until it is restarted, and `status` says so. `resume_opens_no_replica_that_has_skipped_what_another_has_applied` failed without that. A joiner inherits its donor's digest: `a_joiner_cannot_be_resumed_without_what_its_donor_had_skipped` fails without that.

The cost is one new kind of message and one of snapshot part, which are sent only after something has been skipped. `RESUME` answers `OK` even if such a member stays halted.

The two changed tests only lose an `unwrap`, so they would no longer fail at once on an unreadable message. They still check every answer.

A second reviewer attacked the digests, by reading, and found no way for correct members to resume with different data. A member that lies can forge the others' digests, as it can any message.
**The fix itself broke in two other places**, both in a snapshot: [an impossible share](2027-01-05-n-share-in-a-snapshot.md) still ended the process, and [unreadable logs](2027-01-05-n-snapshot-without-logs.md) halted nothing.
