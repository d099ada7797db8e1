# P7: between regions a dial through a relay always timed out

**How it showed.** With TLS, round trips of 120 ms and one dead path, an evicted member never rejoined.

**The cause.** A dial through a relay had 500 ms for two connects and two round trips from end to end, which is six round trips of one leg.

**The fix.** It has four times the measured way round on top of that, which is eight such round trips, and at most 2 s more. A near relay that is paused costs no more than before.

**The test.** `a_dial_through_a_distant_relay_has_time_for_its_handshake`, in `link/relay.rs`, fails without the fix. The simulator has no TLS, so a story cannot show it.

**The cost.** A distant relay that fails in the middle of a dial is given up later.

## Attempts to break it

An independent reviewer read the change and reran the review's reproduction, which no longer shows the bug. It was run again after the change to offers that is recorded under P16.

A second reviewer played the reproduction with round trips of 200, 300 and 400 ms. The member rejoined in 4, 6 and 8 s.
