# A cache server dialled itself, and told its operator to correct the address

**How it showed.** In [the full outside check](../2027-01-05-the-full-check-after-the-fixes.md), cache servers now and then logged "cannot talk to a peer: it has this server's own name: correct the address",
with their own name as the peer. Every address was right. It came just after a server had left a group, or before it had rejoined one. No request was harmed, and no judge reads that line.

**The cause.** A server outside a group asks whether it has a connection to the owner before it sends a write, and that question dials if there is none. For a moment its route can still name the server itself.
`ask` and `send` knew that a message to oneself needs no connection, but `is_connected` did not.

**The fix.** `Links::reach` never dials its own server. The answer is "not connected", as it was.

**The test.** `a_server_does_not_dial_itself`, in `link/direct.rs`, fails without the fix.

**The cost.** None.
