# W502. A member's old disk outranks a joiner's later state

**Found by** `--durable --cache` 160083073, which fails `epoch-keeps-applied` at 7148a7b3 and at fd0a3a4f.

**How it showed.** In a view of two, a joiner took a snapshot and saved it. One member was then called gone, and the other came back with a disk that was rolled back block for block to the start of that view. `force` began from the old disk, and discarded the joiner's later state. It reported a possible loss.

**Cause,** by reading. Within one view, a member's state ranks above a learner's. `has_old_disk` exposes an old member only by another log's reach, and is weighed only after that rank.

**Fix.** [One ordering of founders](../2027-01-09-one-ordering-of-founders.md).

**Test.** `a_joiners_later_state_outranks_a_members_old_disk`.
