# Relay passes could be predicted

**How it showed.** By reading, and docs/security.md said so. Whoever saw passes on the network could work out later ones, and take or spoil connections that were meant for a server whose path was dead.

**Cause.** Passes came from the node's seeded generator, whose whole state is 64 bits and which is not made to resist that.

**Fix.** The library gives the node the operating system's randomness for passes (`Node::draw_passes_from`). The simulator still draws them from its seed, so its runs are unchanged.

**Test.** `a_pass_comes_from_the_drivers_source_and_not_from_the_seed` fails if the node ignores that source. No test can show that the library's source is unpredictable.

**Cost.** One system call for each offer to relay.

## Attempts to break it

An independent reviewer only read the change, and found nothing. Every server of the library is given the source as it is made.

A second reviewer drew 200 passes from a real cache server with a member's key. They all differed, and had 31.9 of 64 bits set on average. A pass led to the server that it was given for. It was refused a second time, after 7 s, and with one bit changed.
A server on no roster was offered none, and nor was a member that sought a server which is no peer.
