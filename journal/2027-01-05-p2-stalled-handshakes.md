# P2: stalled handshakes outlasted the heal

**How it showed.** For 19 s the network passed only SYNs. After it healed, a view took over 6 s.

**The cause.** The wait for a hello doubles up to 16 s, for the sake of starved peers, and no other dial is made meanwhile. So the heal was noticed only when TCP next retransmitted.

**The fix.** Until a dialled connection is open, the kernel is told to end it once bytes have gone unacknowledged for 2 s (`TCP_USER_TIMEOUT`), which is the limit for connecting. A starved peer's kernel still acknowledges, so it keeps its time.
That also ends a handshake with a machine that has rebooted in the middle of it, if anything was on its way.

**The test.** `a_handshake_whose_bytes_are_dropped_is_given_up_and_an_open_connection_is_not`, in `net/socket.rs`, drops the packets with a socket filter, and fails without the option.

**The cost.** A dial holds a second descriptor until it is open.

**What is left.** The option exists only on Linux. And a TCP proxy that acknowledges a handshake, never passes it on and never closes it looks just like a starved peer, so it can hold a dial for 16 s.
To dial afresh beside the old handshake would mend that, but would give a starved server several times as many handshakes, which is what the doubling is there to prevent.
`known_issue_a_handshake_that_a_proxy_swallows_does_not_outlast_the_heal` shows it.

## Attempts to break it

An independent reviewer read the change, found no way in which an open connection keeps the limit, and reran the review's reproduction, which no longer shows the bug.
