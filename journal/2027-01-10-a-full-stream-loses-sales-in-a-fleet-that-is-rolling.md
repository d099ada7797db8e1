# A full stream loses sales during an upgrade

Found by a model tester of the fixes. It is what is left of W601.

**How it shows.** An upgraded owner delivers from a stream in a full group, which halts two members of 0.4.0. They go on acknowledging, the owner restarts, and it takes their state: 100 of 100 sales are lost, and the group halts. In a group that is not durable, one such member is enough. It takes over and decides from its stale state, and the healthy member, which cannot apply that, is the one that stops.

**Cause.** The owner lets deliveries pass the limit whatever its members run, and no format tells the two builds apart.

**Fix.** An owner passes the limit only in a view whose other members have each told it that they take that (`reserve.rs`). A member says so at each new term, and is asked again while the group is nearly full. 0.4.0 ignores the notice, and so never consents.

| Option | Verdict |
| --- | --- |
| Pass the limit only in format 9 | The first plan. A full group in format 8 could not be drained until an operator gave up the way back, and every new fleet would begin where 0.4.0 cannot join |
| Each member broadcasts its consent | It cannot be lost, but costs a logged write for each member of each view, and fails on a full disk |
| Ask only when a delivery needs it | The first delivery after each change of owner would get `OOM` |
| **A notice to the owner** | One small message for each member and term. Nothing is stored |

I feared that a rollback would halt at such a delivery in its own log, which only a format could have prevented. It does not, since a replay is held to no limit: 100 of 100 sales were kept after a stop, a kill and a roll back to 0.4.0.

## An old owner does the same

That leaves an owner of 0.4.0 that halts its own followers, and is then upgraded first. Released code does the harm, but the new build finished it, in two ways. With only the notice, all three cases of a new script lost 100 of 100 sales.

1. **The upgraded owner took the halted members' state,** since they had agreed on what they skipped, in a view without it. Now a snapshot of this build says that its skip has no better copy, and no joiner takes a halted one that does not say so. A state that was loaded from such a file keeps that standing until it is resumed or forced. So the owner stays out with its files. A durable group then mends as the others are upgraded, since their logs have every sale. Any other is forced from the owner's file. To refuse every halted state that has skipped something would be simpler, but a founder whose only log has a bad decision could then never be joined.
2. **A healthy member stopped at a halted heir's decision,** as if it were the faulty one. Now it passes over the edits of an owner that has announced another skip and is behind it. Such an owner confirms no write. The count of edits alone is not enough, since the stale owner's own edits bring it level, and its next one would fit.

**Cost.** While any member runs 0.4.0, a delivery in a full group gets `OOM`, or evicts. So does one at `committed` until every member has spoken to a new owner, which a stalled member delays until it is evicted. Upgraded servers stay out of a group that 0.4.0 halted for a skip, until it is resumed or forced.

**Not cured.** A fleet that is all on 0.4.0 still has W601.

**Tests.** `a-full-stream-loses-sales-in-a-fleet-that-is-rolling`, `one-old-member-stops-the-member-that-has-the-sales`, `an-upgraded-member-gives-up-the-sales-of-an-old-owner`, and three in the replica's `tests/nonsense.rs`, with the planted mistakes `cache-consent-outlasts-its-view` and `cache-stale-owner-catches-up`.
