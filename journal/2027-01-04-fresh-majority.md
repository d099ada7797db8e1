# Only a fresh answer ends a minority

**The problem.** An outside check healed a cut while the other side was frozen. The frozen servers' kernels delivered the frames
that the cut had held up, and the minority reported `Primary` and accepted sends. The detector took any frame that had *arrived* in the
last 200 ms for a sign of life. Installing a view also ended a minority, though its decision can be just as old.

## Options

- *Count only answers to questions asked since the minority began.* Not built. Across a one-way cut the peers hear those questions, and
  their answers are held up for as long as the cut lasts. `old_answers_to_a_minoritys_own_questions_are_no_majority` tells that story.
- *Run a barrier.* Not built. A wedged member confirms none, so a minority could not end during a flush, and a round has no age limit.
- *Use the links' pings.* Not built. A pong shows that the process runs, but not that it is still in this view of this group.
- **Probes that carry the asker's own time, which is echoed.** Chosen. An echo counts for `evict_after` from when its probe was sent.
  No clocks are compared, and only a member in a minority sends probes. A new view inherits the minority, and ends it by the same rule.

The cost is that a minority ends up to one beat (100 ms) and a round trip later than it did. A member whose round trip to a majority is longer
than `evict_after` stays in a minority. One whose clock stops while it is suspended can still take an old echo for a fresh one.

## Evidence

The simulator now demands that a majority of the view has run within `evict_after` whenever a member leaves a minority. Before the fix, 7 of the
first 5,000 seeds failed that check (the first was seed 46), as did the three stories in `minority.rs`. After it, none of 20,000 did.

The first version of `old_frames_from_frozen_peers_are_no_majority` passed without the fix. It froze the peers a second into the cut; it now
freezes them after 200 ms, before they have accused anyone.

**Later.** Seed 440085 found one more way. A coordinator in a minority got a fresh answer and the last vote for a decision at the same moment. It left the minority on the strength of the old view, and installed a new one
whose other member was dead. A majority no longer counts in the turn in which its view is decided.
