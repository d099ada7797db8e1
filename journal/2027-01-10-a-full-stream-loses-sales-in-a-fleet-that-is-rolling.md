# A full stream loses sales during an upgrade

Found by a model tester of the fixes. It is what is left of W601. Open.

**How it shows.** An upgraded owner delivers from a stream in a full group, which halts two members of 0.4.0. They go on acknowledging, the owner restarts, and it takes their state: 100 of 100 sales are lost, and the group halts. In a group that is not durable, one such member is enough. It takes over and decides from its stale state, and the healthy member, which cannot apply that, is the one that stops.

**Cause.** The owner lets deliveries pass the limit whatever its members run, and no format tells the two builds apart.

**To try.** Pass the limit only in the next format. Let an owner keep its own whole log rather than take a state that has skipped data.

**Tests.** `a-full-stream-loses-sales-in-a-fleet-that-is-rolling` and `one-old-member-stops-the-member-that-has-the-sales`, which are expected to fail.
