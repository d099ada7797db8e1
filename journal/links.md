# No retransmission in the link: frames die with their connection

**The problem.** A connection that is reset must lose and repeat nothing, and memory must stay bounded whatever a peer
does, including staying away.

**Options**, weighed on paper.

- *A reliable link:* sequence numbers, acknowledgements and a resend buffer under all groups. It needs a second layer
  of acknowledgements on the hot path, a second copy of what streams hold anyway, and a rule for when its buffer is
  full, at which point the layers above must cope with loss after all.
- *End to end:* nothing is queued for a peer with no connection. On a new one, each stream's cursor goes back to what
  the peer says it holds, and control messages are repeated until answered.

**Chosen: end to end.** Paxos already tolerates loss, and the streams already keep what is unstable. The same
handshake (`Resume`) also starts each view, so data for a view that a neighbour has not installed is never sent, and
nothing needs to be stashed for the future. That costs one round trip for each view change.

**One connection for each peer, not one for data and one for votes.** Votes go ahead of bulk in the link's own queue,
each group has at most two frames waiting, and `TCP_NOTSENT_LOWAT` keeps the kernel's queue short. A receiver never
stops reading, since windows guarantee room.

**Both sides dial.** If only one did, the other could never see a refused connection, which is what turns a crash
into a view change in milliseconds. The cost is a tie-break, done with a generation number in the hello.
