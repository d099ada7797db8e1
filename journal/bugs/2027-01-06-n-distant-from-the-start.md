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
- A distant member may still be dropped once, and rejoin: by [a flush that evicts another](#a-member-500-to-750-ms-away-is-dropped-whenever-another-crashes), if it is over half a second away, or when its relay dies, if the direct path takes over a second to connect and answer. The tester's case at 300 ms now has two new views in 20 s, where it had thirteen.

**Attempts to break it.** An independent tester of this fix (2860a8d) ran real sidecars through 126 random faults, with 3 to 7 servers at 150 to 720 ms, and about 500 scripted view changes. Every sender that was cut off refused within about 2 s.
That tester found the two bugs below, and three leads. Each lead was seen once, and none has been traced or has a test.

- A member with one path of 30% loss was dropped, among twelve servers with eight bad paths.
- Sends waited 5.3 s when a member behind a one-way black hole was readmitted, at 480 ms.
- A member 400 ms away was dropped by another's join.

## An idle group with distant members can miss the five seconds

This is open, and breaks promise 5. No data is lost, and no fix has been tried.

**How it showed.** Of five idle sidecars, three were together, one was 480 ms away and one 740 ms. When a near one was paused, the new view took 5.5 to 6.0 s in 7 of 51 tries, and it was late after 1 of 9 one-way cuts.
It was never late in 21 tries with sends, nor in 69 with CUBIC in place of BBR, although those took up to 4.87 s. It is older than the fix above: 72929ab took up to 6.8 s.

**The cause,** as the tester traced it. An idle group takes 3 to 3.5 s to detect the failure, since the alarm crosses the long paths and each member then waits up to 1.5 s. The ballot waits its whole phase for the farthest member, which cannot answer in time.
One of two things then adds over a second. The farthest member begins its own ballot before the first has reached it, and outbids that. Or a vote is over 200 ms late, probably from BBR's pacing, and the ballot is repeated.

**Test.** `known_issue_an_idle_group_with_distant_members_drops_a_paused_one_in_time` delays what the member at 480 ms says by 250 ms, for 300 ms of the flush, and the view takes 6.0 s. Without that delay it takes 4.5 s.
The story stands for the late vote. The simulator was never late without such a delay, so no test shows the rival ballot.

## A member 500 to 750 ms away is dropped whenever another crashes

This is open, and no fix has been tried. A needless eviction breaks no promise, but the fix above keeps such a member in only while nobody else fails. It rejoins in 2 to 4 s, and no data is lost.

**How it showed.** One of five sidecars was 530 or 600 ms away, and a near one was killed. The distant one was dropped in 32 of 32 kills, and in none of 34 at 100, 300 and 450 ms.
At 700 ms, 5 of 42 plain leaves and joins dropped it too with BBR, and none of 50 with CUBIC. In other runs, members at 400 to 480 ms were dropped now and then.

**The cause.** Once anyone is out, `Detector::farthest` is on purpose the majority's distance, so the ballot waits only 500 ms for a promise.

**Test.** `known_issue_a_member_beyond_half_a_second_keeps_its_place_when_another_crashes` shows it at 530 ms. The same story passes at 450 ms.
