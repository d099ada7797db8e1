# A cache server that waited to leave served none of its keys

**How it showed.** An independent tester of [the fix that makes a leaver wait](2027-01-06-n-leave-evicts-the-third.md) paused c, of a, b and c, as a got SIGTERM. a stayed in a view of two for 17 s while c learnt, and 22 of 60 requests at b got `CLUSTERDOWN` after 10 s. That fix had caused this.

**Cause.** A leaver takes no sends, so it can decide nothing, and in a view of two its keys cannot move.

**Fix.** The cache makes that wait before it asks to leave, while it still serves (`lingering.rs`). In a view of three it sends a marker, and leaves once that is stable with nobody missing.
If a member is evicted as silent meanwhile, it stays until that one is back, or has not been heard for 3 s. The whole wait is at most 25 s, and a second signal ends it. The library and the wire are unchanged.

To skip the wait at `"stable"` was considered and not built, since the group would then stop for as long as the server stayed down.

**A first version failed its own test**, in 30 runs of 30, once that raised `evict_after_ms`. It gave the marker only 3 s, and left just before the eviction. It now waits for the marker's outcome.

**Tests.** `a_server_that_is_stopped_beside_a_paused_member_serves_its_keys_until_that_is_back` fails without the fix. In the tester's script all 60 requests are now answered at once, at `"stable"` and at `"committed"`.
The same tester's rounds of SIGTERM beside a paused member, 43 in all and 13 with two leavers, lost and doubled no sale. Another tester then found [two bugs that this fix caused](2027-01-06-o-the-wait-before-a-leave.md).

**Cost.** Every stop takes one more broadcast. Beside a stalled member it takes the time of an eviction more, and 3 s more in a minority, as it can be when two are stopped together. The longest that a cache server's stop can take has grown by 25 s, to about 75 s.

**What stays.** The third can still be evicted by the leave itself, if it stalls between the marker and the flush, or is on a path so congested that its promise is late. Other applications of the library make no such wait.
`known_issue_a_leaver_that_waits_holds_no_keys_up` has no cache in it, and still fails. A leaver would have to go on sending, and its deadline and its last flush both rest on its not doing so. That was not attempted.
