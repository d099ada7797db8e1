# Number chunks, not messages, and keep a stream for each sender

**The problem.** The main job is 3.2 million deliveries a second, and flat out it is over 50 million. The floor's
results say that cost follows writes and wake-ups, but only if a message costs almost nothing: a sequence number, an
allocation and an acknowledgement for each would have been the bottleneck.

**Options.** These were weighed on paper, before any code; only the last was built.

- *One log for each view, ordered by a sequencer.* An acknowledgement, a cut and a learner's position would each be
  one number instead of a vector, and total order would come free. But every message would have to pass through one
  member even in a group of three, so who carries the bytes would no longer be separate from what is safe, and direct
  sends could not have been measured against a tree. The design had also been model-checked with per-sender cuts.
- *Number each message.* Runs would have to be split at cuts and at partial acknowledgements.
- *Number chunks.* A chunk is whatever a sender has waiting when its turn comes. It is sealed once and has the same
  boundaries everywhere, so nothing ever splits it.

**Chosen: chunks.** Sends that share a chunk share a ticket, and so one receipt. A send is numbered only when it is
sealed, which gives the view tie and "refused means nobody saw it" for nothing.

**Chunk 1 stands for the view.** Stability across a view change was the design's most delicate rule. Here every stream
begins with an imaginary chunk that is delivered with the view, so the ordinary acknowledgements carry that rule too.

**Wrong guess.** Chunk 1 first counted as delivered once the application had finished the *previous* view, which
saves a round trip. The review before building found that this loses a stable message (see
[model-counterexamples.md](model-counterexamples.md)). It now counts when the view itself is acknowledged.
