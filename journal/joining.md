# Admit a learner on its donor's word and a short shared history

**The problem.** The design asks for two things of a join. What a learner took counts only once it is stable or
inside a cut. And before admission every member keeps the messages beyond the learner's position, so that the donor's
death cannot cost the group its majority. Done literally, that is a second protocol: announce the learner, freeze
everyone's garbage collection, collect replies, and time all of it out.

**Options**, weighed on paper.

- *That protocol.* It holds memory only during a join.
- *Everyone always keeps the last eighth of a window* (2 MiB by default), and each promise says how far back that goes.
  The coordinator admits a learner only if its donor's promise lists it, and its position is inside everyone's history.

**Chosen: the history.** It adds no message and no timer. The donor's promise bounds the learner by the cut, because a
donor only feeds what it holds and the cut covers all that any reporter holds. The cost is 2 MiB for each busy group,
and that a learner must be within 1 MiB of its donor: 60 ms at Tidewell's peak.

**What it costs elsewhere.** A group that is running flat out leaves a learner no spare capacity, and it may not get
level until the load eases. Learners hold back nobody, by design.

**Wrong guess.** A joiner at first kept only the chunks after its own position. The review before building showed a
group stuck after a single crash, because an older member needed a chunk that only the joiner's snapshot reflected.
The decision now names a base that joiners keep from.

**A first start takes everyone at once.** With no state anywhere there is nothing to transfer, so the first view lists
the whole roster. Otherwise Tidewell's fleet would begin with 805 snapshots and a few hundred view changes.
