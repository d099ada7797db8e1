# P2: stalled handshakes outlasted the heal

**How it showed.** For 19 s the network passed only SYNs. After it healed, a view took over 6 s.

**The cause.** The wait for a hello doubles up to 16 s, for the sake of starved peers, and no other dial is made meanwhile. So the heal was noticed only when TCP next retransmitted.

**The fix.** Until a dialled connection is open, the kernel is told to end it once bytes have gone unacknowledged for 2 s (`TCP_USER_TIMEOUT`), which is the limit for connecting. A starved peer's kernel still acknowledges, so it keeps its time.
That also ends a handshake with a machine that has rebooted in the middle of it, if anything was on its way.

**The test.** `a_handshake_whose_bytes_are_dropped_is_given_up_and_an_open_connection_is_not`, in `net/socket.rs`, drops the packets with a socket filter, and fails without the option.

**The cost.** A dial holds a second descriptor until it is open.

## A handshake that is swallowed

That option exists only on Linux. And a TCP proxy that acknowledges a handshake, never passes it on and never closes it looks just like a starved peer, so it held a dial for up to 16 s. So did a machine that rebooted once it had acknowledged the hello.

**The fix.** A dial whose hello is 2 s late keeps its time, and a brief dial is made beside it every 2 s (`Links::dial_beside`). Those have a lower generation. Otherwise a starved peer that got round to one which had been given up would close the patient one for it.

**The tests.** `a_handshake_that_a_proxy_swallows_does_not_outlast_the_heal`, and `a_dial_beside_a_late_one_is_kept_only_if_that_was_swallowed`. Both fail without the fix.

**The cost.** A starved or paused server has two handshakes under way with each member of its groups, where it had one. Servers outside its groups make none. Generations go up by two. No format changed.

### Tests that changed

The rig in `tests/slow_handshakes.rs` took it that there is one dial at a time, and now follows each connection. `only_a_peer_whose_host_answers_is_given_ever_longer` demands the same times of the patient dials, and also that there are never more than two.
The expected failure demanded that no dial lasts 5 s, which contradicted that test. It now demands that a fresh one begins at least every 2.5 s, which is what promise 5's sum allows.

## Attempts to break it

An independent reviewer read the change, found no way in which an open connection keeps the limit, and reran the review's reproduction, which no longer shows the bug.

**The dials beside a late one** were reviewed later, by another independent reviewer, who read them against crossed dials, restarts and the lobby's bound, and ran 6,000 fresh seeds and the short outside check. Both held, with the attempt below in the build.
Starved servers with TLS were not run. A paused server's backlog now gains a dead connection from each member every 2 s, where it gained one in 16 s.

That reviewer found a race. If the brief dial was answered just before the late one, as when a peer wakes with both in its backlog, the dialler closed the late one, and the peer the brief one. That cost a handshake and the requests that were under way.
The late dial is now kept for half a second more, which costs nothing else. `a_dial_that_just_overtakes_a_late_one_does_not_cost_both` was the expected failure, and passes with the same steps.
One test changed: `a_dial_beside_a_late_one_is_kept_only_if_that_was_swallowed` counts the dialler's connections after that half second, leaving out fresh dials that have not connected, and still demands exactly one.

The new rig in `tests/slow_handshakes.rs` is as strict. The patient dials must last just as long, and the bound on a heal that goes unnoticed fell from 5 s to 2.5 s. It is now measured between the starts of dials, which is what the promise rests on.
