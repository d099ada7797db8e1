# A near cache stays stale behind other clients' messages

Found by a model tester of 0.4.0 at its limits (W639).

**How it shows.** 15,000 messages go to 500 subscribers, and a seat is then sold. A near cache at the same server keeps it as free for 2.2 s, while its `PING`s are answered.

**Cause.** Changes and messages waited in one queue, and the feed asked for no more until that was empty. Only a wait behind a reply was timed.

**Fix.** Changes are passed on first, and the feed then asks again. Messages wait in a queue of their own. If changes are themselves 0.3 s late, here or at the owner, the group's near caches are emptied every 0.3 s. The owner says how late it is in a new optional field of its news. See [the design](2027-01-10-work-for-a-crowd.md).

**Cost.** An invalidation can now overtake an earlier message. A message never overtakes an earlier invalidation. An owner of 0.4.0 does not say how late it is.

**Tests.** `a-near-cache-stays-stale-behind-other-clients-messages`, and three in the router's `tests/feed/crowds.rs`.
