# Going around a dead path

**The problem.** All five healthy evictions in 18 runs on real machines were for a broken link. One dead path also kept a joiner out for good: `dead-paths` took 7 views,
refused 11,268 sends and stalled for 818 ms at 4e93936, and two servers never returned.

**Options.** Only the last was built.

- *Relay frames.* A relay could then vote as the member that it relays, unless every frame were signed.
- *Tunnel TLS through the existing connections.* That needs flow control for each tunnel, or one slow reader stops a connection that all groups share.
- *Splice, with TLS to the relay as well.* Two handshakes, and every byte is encrypted twice.
- **Splice, with a pass.** The pass is given out over the authenticated connection and shown in the clear. TCP does the flow control, so a splice costs two buffers of 16 KiB, and nothing above `link/` knows of it.

**When to go around.** There is one test for dead, one-way and slow paths: the way round took less than half as long as the direct ping has waited. A relay offers only after the peer has answered it.

**What went wrong.**

- A member that wakes answers everyone at once, and an offer can overtake its pong. So an offer waits. A fixed 10 ms was too little: on a machine at twice its capacity, one
  waking member was relayed to 22 peers. It now waits half as long as the ping has.
- Opening a relayed connection closes the old one, whose other end redialled, and won over the slow path 400 ms later. A relayed connection now cancels any dial that has yet to connect.
- After a cut, the two directions of a connection recover separately. A peer that was heard again was not redialled, though it could not hear.
- A peer that was slow to answer used to be dialled afresh by everyone. With a timeout of 200 ms, each pause would have cost a handshake for each member. Now only a server that hears from fewer than half of its peers does that.
  The price: a member with nothing to send does not know that it is cut off, so a cut of 140 ms evicted it once in 173 trials in the simulator.

**A relay's refusal** must not be taken for the far end's crash. That could break no promise, since no promise rests on the detector, and one accuser evicts nobody. So it has a story, and no planted mistake.

**Not done.** A connection has one relay at most. The cache's forwarding connections are not relayed. Without TLS, a TCP proxy that connects at once but delays the bytes can make a path come and go about once a second.

**Measured** at 7f1ea06, on a machine at three times its capacity: `dead-paths` takes 4 views, for its two kills. It refuses nothing, everyone returns, and the longest stall is 31 ms.

## Which servers may relay

At first any peer could. The outside check then cut a member off from the rest of its group in a fleet with other groups, and it stayed in its view by way of an outsider. No answer was wrong. But the audit demands that a member which cannot reach a majority
*through other members* is in a minority within 5 s, and an operator who isolates a server from its group expects the same.

| option | outcome |
| --- | --- |
| Call the audit wrong | It is not. A group's availability would depend on servers that it knows nothing of |
| Relay only through a server that is in every group of the two ends | One shared group of two would leave all their other groups without a relay |
| Drop a group's frames if the relay is an outsider | A single dead path would again hold up votes in that group |
| **Seek within the shared groups, prefer the relay that is in most, and count an outsider towards no majority** | Kept. Only a member that needs outsiders for its majority is affected |

One race is known and left. After a cut of 175 ms, one direction of one connection may recover first. The server then no longer thinks itself cut off, stops redialling, and is evicted at 200 ms. It showed in one of 200 phases of a story while alarms were timed differently.
Redialling every overdue peer at that moment did not cure it, and made the stories fifteen times slower.
