# H12: a majority that was joined by a slow path stayed in a minority for good

**How it showed.** Two members of three were 240 ms apart, and went around that path through the third. When the third was killed, or lost power, they never had a view again.

**The causes.** There were two.

- Patience went by the median distance of all of a server's peers, dead ones and those of other groups included. It stayed at 200 ms, so every answer came too late to count.
- A relay that loses power closes nothing. While its connection was open, a direct dial had only 200 ms for its handshake, which TLS on that path cannot meet.

**The fixes.** The detector works out the round trip within which it can reach a majority of its own view, leaving out members that have crashed or are no longer heard. Members that are so far away get twice that, and nearer ones no more than before.
It goes by the latest pongs. A first version went by the fastest on each connection, and the simulator found that this misses a path which becomes slow as the third member dies.
A direct dial gets the ordinary time for its handshake once the relayed connection has been silent for a second.

**Tests.** The story `a_majority_that_is_joined_only_by_a_slow_path_goes_on_when_its_relay_dies`, in which both have many near peers in other groups, fails without the first fix.
`the_direct_path_need_not_be_quick_once_the_relay_has_fallen_silent`, in `link/relay.rs`, fails without the second. The simulator has no TLS, so it cannot show that one.

**The cost.** None is known.

## Attempts to break it

An independent reviewer played paths of 170 and 230 ms each way, and networks that were slow all over, against a crash and a loss of power in the simulator. The slowest recovery took 4.8 s. The story fails without the first fix.
Neither of the review's reproductions shows the bug.

## Over half a second apart

**The cause.** With the default, such a majority still got no view. Each phase of a ballot had half a second, and so had the answers that end a minority.

**The fix.** Both now get 200 ms more than the round trip to a majority, between 500 ms and 1.5 s. That round trip is the lesser of the latest two pongs, since one alone may only have met a cut. Nothing changes below 300 ms.

**Tests.** `a_majority_that_is_over_half_a_second_apart_goes_on` was the expected failure, and passes with the same steps. `a_majority_that_is_a_second_apart_goes_on_in_the_end` fails without the fix too.

**The cost.** Among servers that are so far apart, the answer that ends a minority may be as old as their round trip. No fix can avoid that. An answer that comes 600 ms after its question may have left 300 ms ago from a server that runs,
or 600 ms ago from one that has since been paused, and the asker sees the same in both cases.

**What is left.** The view takes about six round trips, and two seconds more if the relay lost power. With round trips of 600 ms that was 3.6 s after a crash and 5.2 s after a loss of power, and with 1.2 s it was 6.9 and 8.5 s.
`known_issue_a_majority_that_is_a_second_apart_has_a_view_in_time` shows it. No answer counts beyond the greatest patience, 1.5 s with the default.
In a view of five on two sites 460 ms apart or more, that first ballot can drop a distant member on opinions that were still on their way. The nearer majority then drops the other, and both keep rejoining.
A longer wait for the rest mended that, but made the view later by up to two seconds, and was taken back. [The churn that followed](#two-sites) has since been mended.

## Tests that changed

The simulator demanded that a majority had run within half a second of the end of any minority. By the argument above no protocol can meet both that and promise 5 on such paths.
The bound is now one `evict_after_ms` more than the longest round trip that slow paths have given this member to another in the last 4.5 s, direct or through a relay, where that is more, and at most 1.5 s with the default.
For round trips of up to 300 ms it is as it was.

## Attempts to break the second fix

An independent reviewer read the promises as they stood before it, and played the following in the simulator.

**The verdict on the changed check.** The old bound was wrong on long paths. If every frame takes 600 ms to come, a member cannot know that its peer ran within 500 ms, so it must either exceed the bound or refuse sends for ever, which breaks promise 5.
No numbered promise gives that figure, but the protocol's document did, so it is a cost: on such paths a member can take sends, which end in doubt, on an answer that is up to 1.5 s old.
The replacement was looser than the fix needs, though. It allowed four times the delay of *any* path, so one path of 150 ms raised the bound to 800 ms for everyone, although the protocol still kept to 500. It was tightened as above.

**Two cuts in a row broke it.** A cut of 1.2 s, a heal of a millisecond and a second cut made two pongs in a row slow. A member then left its minority on an answer from a peer that had been frozen for up to a second, with no slow path at all.
Frames keep coming on a long path, and do not in a cut. So an answer now gets the longer time only if no 250 ms have passed since its question without a frame from its author. Cuts alone then cannot exceed half a second.
`two_cuts_in_a_row_do_not_make_old_answers_a_majority` plays the case. It costs a distant majority another round trip if its path falters just as it comes back.

**Two sites.** In a view of three near members and two distant ones, round trips of up to 460 ms cost at most one eviction and one return. From 500 to 800 ms there were up to seven new views in 40 s. No fix was tried beyond the one above.

**Slow paths that also flap.** 1,900 random runs with round trips of 120 to 900 ms and repeated cuts all met the tightened check. Two, at 900 ms, took just over 5 s to have a majority again, which is the known issue above.

## A second look at the changed check

Another independent reviewer, who wrote neither change, read the loosening and the tightening, and accepts the check as it now stands.

- **The old bound had to give way on long paths,** by the argument above. The new one is the old one wherever no path has been slow for 4.5 s, and never exceeds the greatest patience. The first replacement was not as strict as it could be.
- **It still catches the mistake that it is there for.** With the rule about two cuts taken out, this check fails both that rule's story and a search of random cuts.
- **It is still looser than the protocol.** It takes the slowest member, and the worst relay whether or not that is used or even runs. So "up to 300 ms" above includes trips through a relay: one server that is 300 ms from all others raises the bound to 800 ms for a near majority.
  In 30,000 fresh seeds the longer bound applied to 1,032 of 20,485 ends of a minority, and every one of those met the old bound too. So it hides nothing there, and only stories reach the case that it is for.

The same reviewer attacked the three fixes that came with the tightening, in the simulator, and broke none.

- 1,500 runs of two members with up to nine one-way cuts and pauses, half of them on round trips of 40 to 800 ms, took no old answer, and all had a majority again.
- Donors whose applications took 0.3 to 3 s over each event, alone or both, or hung for up to 2 s and recovered, kept no learner out.
- With one, two or five thin members of twelve under a largest message each second, no healthy member went. At 400 KB a second nobody did. At 320 the thin ones stopped all progress and went after 13 s, again after each return; without the bound the group hung.
  So under such a load the known issue about frames that never arrive begins at 320 KB a second, and not at 160.

## Two sites

**The cause.** The near majority had become patient enough with a distant member, but a flush still gave it only half a second to promise. So the flush that admitted one of the two dropped the other, and they took turns.

**The fix.** A ballot that evicts nobody is timed by the farthest member that still answers in time, up to a round trip of 750 ms, and no longer by the nearest majority (`Detector::farthest`). A member that falls silent stops counting as soon as it is suspected, so the dead are waited for no longer than before.

**Tests.** `two_sites_that_become_far_apart_set_off_no_storm_of_views` was the expected failure, and passes with the same steps. Of 24 runs at round trips of 520 to 700 ms, 19 had over five views in 40 s, and up to eleven. None has over four now.

**The cost.** A flush that keeps such a member takes its round trip, where it took half a second and dropped it. The view's first stable send takes some four more.

**A first version** waited in every ballot, and for up to 1.5 s. No seed of 52,000 failed, but 9300009618 kept a member that was 855 ms away, and recovered only after 4.8 s. Hence the two limits.
`a_flush_waits_no_longer_for_a_distant_member_after_a_crash_or_if_it_is_very_far` fails with that version.

**What is left.** At 800 ms four runs in eight still have 6 to 11 views, and at 1.2 s all have 17 to 32. The distant members are then dropped by the next flush, or as soon as they are admitted, with a probation that doubles.
That is how any member is treated which is too far from everyone. To keep them would make every send wait for them, and to refuse them would break the promise that they rejoin, so neither was built.
`known_issue_two_sites_that_become_over_a_second_apart_set_off_no_storm_of_views` shows it.

## Why a second apart is not in time

The expected failure was traced. Of its 6.4 s until both had installed the view, 1.7 went on giving up the relay and connecting, 2.2 on the two answers that end a minority, 2 on the ballot and 0.5 on its decision. The view's gate then takes another round trip.
With no wait for answers at all, the connection, the two phases and the gate would take 4.7 s here, and a real connection takes longer than the simulator's: a round trip each for TCP, TLS and the hello.
That makes six round trips, none of which can be left out, so no change of timeouts can keep five seconds at that distance. The protocol was left as it is.

## Attempts to break the fix for two sites

An independent reviewer had the waits for a distant member and for a relayed one add up, in 81 simulated runs. In a view of seven, one member was 340 to 740 ms away, and another was relayed and paused as a leave began.
Up to 1.6 s later the coordinator crashed or lost power, or another member lost power. A new send was always stable within 2 s of that.
