# What a silent root left

**The problem.** The cache's `a_stalled_owner_loses_its_keys_but_not_its_place` hung once in CI. With 32 copies at once on eight cores of a crowded machine, 12 runs passed and then every copy had hung.

**The cause.** Waves had three repairs, and all of them needed the root or the sender to be awake. A root that stalled between two writes of a wave, or before it had filled a gap, left chunks
at some members and not at others. Gaps are likely just after a member wakes, since it has been tried by several ways and reads them in any order. A successor waits for a log as long as the
witness's, so the keys stayed where they were until the owner woke or was evicted. Nothing was lost. This was found by reading, and shown by a story and by the cure, not by a trace of a hung process.
The first guess, that a new view's gate or first commit was waiting for the paused member, was not needed.

**The cure** is a fourth repair, `spread/salvage.rs`. While waves name a member as late and it is not heard, each member tells one other after another what it holds, and is sent what it lacks
of that root's streams. With that alone, the same loop passed 176 runs of 176. The story is `what_a_paused_root_left_half_spread_reaches_the_rest`.

**Considered, and not built.**

- Followers carry a late root's chunks in waves of their own. It needs no new frame, but each holder would send the same bytes to everyone.
- A timer at each follower. Followers hear of stability only with the next wave, so every burst would end with a round of questions.
- Telling others of an unfilled gap. A member that missed the whole wave knows of no gap.

**Limits.** It begins only when some running member has an unstable chunk, as a successor's fence is. A chunk that only one member of a large view holds may take a lap of questions, at 128 ms each.
It counts no commits, so it would be half a cure under safe delivery, and is not used there. While it was, one round of `a_paused_member_of_a_large_view_holds_up_only_stability` (40 members, safe) took 48 ms
against a limit of 40, where every other took 32 at most. Why is not known: the questions may only have moved the simulator's random delays onto a slow case of the waves.
Its cost to a full fleet has not been measured: at most one question for each member in 16 ms, and only beside a silent member.
