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

**What is left.** With the default `evict_after_ms`, a majority whose round trip is half a second or more still gets no view, since a ballot and the answers that end a minority must be quicker than that. It refuses sends meanwhile.
A higher `evict_after_ms` mends it. `known_issue_a_majority_that_is_over_half_a_second_apart_goes_on` shows it.

## Attempts to break it

An independent reviewer played paths of 170 and 230 ms each way, and networks that were slow all over, against a crash and a loss of power in the simulator. The slowest recovery took 4.8 s. The story fails without the first fix.
Neither of the review's reproductions shows the bug.
