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
A longer wait for the rest mended that, but made the view later by up to two seconds, and was taken back.

## Tests that changed

The simulator demanded that a majority had run within half a second of the end of any minority. By the argument above no protocol can meet both that and promise 5 on such paths.
If a path has been slow in the last 4.5 s, the bound is now four times its delay (the legs of a round trip through a relay) and one `evict_after_ms`, where that is more, and at most 1.5 s with the default. Without a slow path, or with delays of up to 75 ms, it is as it was.
