# P26: a reply was lost after a pause that the group tolerated

A model tester found it.

**Cause.** After a second of silence the asker dialled again, in case of a cut. When the paused server woke, both ends took the new connection and closed the old, which had the request.

**Fix.** A pong on the open connection withdraws the dials that would replace it. A server that is called keeps its direct connection until the caller uses the new one, as it already did for a relayed one. Neither waiting longer to dial nor moving requests between connections would do: the first delays the healing of a cut, and the second loses a reply that is already written.

**A first version** also withdrew a dial that had crossed the other server's. Joins became slower, which `a_path_that_loses_large_packets_between_regions_costs_nobody_a_place_at_a_flush` caught.

**It cured a known issue too.** `two_sites_that_become_over_a_second_apart_set_off_no_storm_of_views` now passes, and did with nine seeds under an earlier version. Presumably each slow pong used to cost a connection. That was not traced.

**Tests.** `a_member_that_wakes_keeps_the_connection_that_its_requests_are_on`, and the script.

**Cost.** After a cut, the server that is called takes up the new connection one round trip later. Beside 0.2.0 no dial is withdrawn, so the reply is still lost.

## What that fix left

The script still failed in 2 of 12 runs on crowded cores. Two causes were found by reading.

**The hello could overtake the pong.** A server that wakes answers on both connections at once. If the asker read the hello first, it closed the old connection. A caller now gives the pong a moment, as it does after an offer to relay: half as long as its dial has waited, and at most 100 ms. After a cut that puts the new connection off by as much.

**`ASK` stopped listening before its timeout.** It gave up on a server that had been silent for half a second, or for `evict_after_ms`, although the group may bear more. A view of two bears any pause. It now listens for as long as the connection lasts.

**Tests.** The unit test above now has both orders. Its two servers had been in different clusters, so the new connection was turned away whatever the rule. The first script passed 40 runs of 40 on two cores. `core/an-asker-gives-up-before-its-timeout` failed 12 runs of 12 before, and passed 12 of 12 after.

**Left.** A paused server of 0.2.0 closes the old connection as soon as it reads the new hello. `core/a-paused-server-of-0.2.0-loses-its-reply` shows that.
