# H10: a stale DNS answer was kept for ever if another server listened there

**How it showed.** Three servers came back on each other's addresses while DNS was behind. Long after DNS was right they were still seeking, and logging that each certificate was for the wrong server.

**The cause.** A name was looked up again only if TCP failed to connect. A wrong certificate, a wrong hello or a handshake that timed out left the answer in place.

**The fix.** An address stays unconfirmed until the node has accepted the hello on that connection. Otherwise the name is looked up again, and the next dial begins with its next address.
A relay cannot see who answered its dial, so it treats every splice that ends within the time of a handshake as unconfirmed.

**The test.** `an_address_that_connects_is_kept_only_if_the_right_server_is_there`, in `net/resolve.rs`, fails if an address counts as right once it connects.

**The cost.** One more lookup in the background for each handshake that fails, or that loses to the peer's own dial.

## Attempts to break it

An independent reviewer read the change and reran the review's reproduction, which no longer shows the bug. By the reading, a dial that only loses to the peer's own also moves on to the name's next address.
If that one drops packets, the next dial takes two seconds more. That was not played.

A second reviewer had each name stand for all three servers' addresses, with its own last. The group was whole within a second, and again after each of six restarts.
