# A member that was distant from the start was evicted and rejoined for ever

**How it showed.** An independent tester of the links started five sidecars, one or two of them 220 to 600 ms from the rest. Each of those was evicted 10 to 12 times in its first minute, and then every 7 to 8 s.
The known issues said that this took a round trip of 750 ms. No data was lost.

**The cause.** A member was given time for its round trip only if the majority needed it. [The story of two sites](2027-01-05-h12-majority-on-a-slow-path.md#two-sites) passed because its distance grows under open connections, which counts as congestion and earns patience.
A path that is long from its first pong earned none.

**The fix.** Any member is given twice the round trip of its connection's fastest pong, if that is at most 750 ms, which is as far as a flush waits for one. Patience still ends at 1.5 s, so the sums of promise 5 are as they were.

**Tests.** `members_that_are_distant_from_the_start_keep_their_places` fails without the fix. `a_failure_beside_distant_members_is_got_over_within_five_seconds` crashes and cuts off near and distant members, and the slowest view took about 4 s.
The tester's script saw no eviction in 50 s, with one member at 300 ms or two at 600 ms.

**The cost.** Such a member now stays, so every send waits for it to become stable. Its answers also count as stalls that were borne, as they do when a distance grows. So the others may take twice its round trip, and not 200 ms, to evict any silent member. No format changed.

**What is left.**

- Beyond 750 ms the member is still evicted and readmitted, as `known_issue_a_member_that_is_very_distant_from_the_start_keeps_its_place` shows. To keep it would leave promise 5 no room, and to refuse it would break the promise that it rejoins, so neither was built.
- At a second or more a new group does not start, and a founder's round lasts just a second. That was found while testing this fix, is not caused by it, and was not traced further: `known_issue_a_group_starts_though_one_server_is_a_second_away`.
- A distant member may still be dropped once, and rejoin: by a flush that evicts another, if it is over half a second away, or when its relay dies, if the direct path takes over a second to connect and answer. The tester's case at 300 ms now has two new views in 20 s, where it had thirteen.

**Attempts to break it.** Nobody but its author has tried yet.
