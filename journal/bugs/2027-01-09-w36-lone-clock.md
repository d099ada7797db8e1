# W36: a lone server's wrong clock ended every hold

**Found by** a model tester, in two ways. A roster of one booted an hour slow, was corrected, and grew. Or it restarted an hour fast beside two right clocks in its fleet.

**Cause.** Only the roster was asked for the time, and the group's time could step forward while the deadlines stayed.

**Fix.**

- A view of one or two asks other servers of the fleet, while deadlines are in use.
- When the time steps forward by 500 ms or more against the steady clock, the owner postpones every deadline by ordinary edits. Each member remembers a step until it sees that done.
- Decisions and snapshots have an optional stamp of the time. After a restart, all that seems to have passed since is taken for a step, unless there was a second clock both then and now.

**Considered and dropped.** A replicated offset would postpone in constant time, but 0.2.0 and backups would misread the deadlines. Setting deadlines by the later time and expiring by the earlier would make every new hold late by the length of the last stop.

**Tests:** `deadlines_follow_a_jump_of_every_clock_once`, and three in the cache's `clocks.rs`, for a fast restart, the fleet's clocks, and two clocks that jump.
The test of what is written now demands the old samples plus the stamp.

**Cost,** not timed. A postponement writes every key that has a deadline, which breaks `WATCH`es, and requests wait for it. Keys are late after a freeze, after a lone restart, and when one of only two clocks jumps forward.
An owner with no second clock makes a decision every 10 s while keys have deadlines. Data last written by 0.2.0 has no stamp, so its first start is judged as before.

**A failed run.** The first form failed 5 of 400 `--cache` seeds (157, 159, 225, 316, 392) with "never rests". A postponement whose edits were refused began again at once. It now waits for the next sweep or request.
