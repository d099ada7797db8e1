# P16: after congestion, a slow path in a large view was not gone around

**How it showed.** The network of twelve caches was slow all over for a second or two, and then only a few paths were. In about one scene of five, one of those still held requests up 5 s later.

**The causes.** A path that carries data was pinged only if it had gone quiet, or if the failure detector asked over it. A slow path is never quiet, and congestion had made the detector too patient to ask.
A ping that did go over it came back before it was overdue, for the same reason, so no relay was sought.

**The fix.** A connection that is in use is pinged at least once a second. A pong that takes 100 ms more than four times the quickest of the last second is followed by another ping at once.
If that stands out too, a relay is sought as if nothing had earned patience. A network that is slow all over has no pong that stands out, and a peer that is slow to answer everyone is searched for once in every four pongs.

**The test.** `slow_paths_are_gone_around_just_after_the_whole_network_was_slow`, in the stories' `lasting_faults.rs`, fails without the fix. In 22 scenes of the review's reproduction the slowest took 0.8 s.

**The cost.** Each end of a busy connection sends one ping and one pong a second more.

## Tests that changed

`known_issue_a_sender_overshoots_its_share_by_only_one_message` showed its bug with 8 MiB only by a chance of timing, which the new pings changed. It now also plays a budget of 1 MiB, which is overshot by over a megabyte.

`learners_that_are_stuck_or_never_finish_keep_a_survivor_out_only_for_a_while` restarted a learner in the very microsecond in which its first request arrived, and the new pings turned that race.
If the request is lost, the learner's one turn begins 400 ms later, and the survivor gets in after about 4.3 s where the story allows 4. The story now waits for that request, so it plays what it played before, with the same limit.

## Attempts to break it

An independent reviewer put a simulated view of twelve on two sites, 120 ms apart there and back. **The fix caused a lasting storm:** 2,391 dials and 397 relayed connections in ten seconds, where without it there were none.
A relay made its offer on the pong of a ping that was already on its way, so the way round seemed quicker than it was. That flaw is older, and showed from 240 ms, but the new pings and searches met it all the time.

A relay now pings again if its ping is over 25 ms older than the seek. `two_sites_that_are_far_apart_do_not_relay_for_each_other` plays those cases, and has no dial at all. The cost is that an offer can take one more round trip of the relay's.
A first version let a repeated seek put its own offer off for ever, which `a_distant_server_of_the_roster_still_offers_to_relay` shows. The review's reproduction was run once on the result, and held.

**The changed tests.** The story of stuck learners was wrong: a race decided how long the first attempt lasted, and the rule gives two seconds from its end. No promise says how soon a survivor rejoins. The new one has the same limit.
`a_first_attempt_that_lasts_keeps_a_survivor_out_for_a_turn_after_it_ends` now plays the order that it lost, and holds it to the same four seconds from the end of that attempt. The known issue only gained a case.

**A second reviewer** attacked the relay's second ping. In 42 simulated cases under load, two of three servers were cut apart while the only relay was 0 to 120 ms away each way. Each found the relay, within 0.2 to 2.9 s, and none changed its view.
