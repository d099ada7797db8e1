# Turning TLS on without losing data

**The problem.** A server with `[tls]` and one without could not talk, and the documents said to turn it on by restarting. Each restarted server came back empty
and could not fetch the state, so the last restart took the last copy with it.

**The options.**

- Three phases (accept both, then dial with TLS, then refuse plain text). No dial ever has to fall back, but it takes three passes over the fleet and two transitional values.
- Negotiate in the hello. That changes the wire protocol for every connection, for the sake of something done once.
- Two phases: accept both, dial with TLS, and dial again in plain text if the peer hangs up or answers with something else. We built this one.

Falling back lets an attacker force plain text, but a server that accepts plain text from peers is open to that attacker anyway. A bad certificate does not
cause a fall back, so it shows in `status` during the first pass, when it can still be mended one server at a time.

Leaving the transition takes a restart and not a reload. A reload would have to find and close every connection that was let in without a certificate, on the peer
and client ports, and replace the cache's forwarding keys, which had crossed the network in the clear. A restart does that with no more code.

It is one key, `tls.allow_plaintext`, with three ordered values, and not one flag for clients and one for peers. The cache forwards through the client port, so
plain peers without plain clients would be a combination that cannot work.
