# A silent rack kept failing requests (H603)

**How it showed.** A model tester darkened one rack of four in a fleet of 192. Fifty seconds later a quarter of the claims still waited 1 to 10 s, and about 70 of 4,000 failed.

**Cause.** Relays were every 32nd name, so with racks dealt out in turn, one rack had a share's relay in every row. A server tried each for a dial's 2 s, and forgot a failure after 5 s. It never got to the end of the list. A search also held its relays' silence against the group.

**Fix.** One rule: *what has failed is not used again until it has answered a question that no request waits for.* It covers relays, survives a reload, and also covers the way around a dead path to an owner, which was forgotten in the same way. Besides:

- Rows follow racks, so a rack that fails takes no relay from the others. The next relay is in another rack.
- Three relays are tried, and then the direct path. Their places shift from row to row, for racks that the file does not name.
- A search calls a member directly once no relay has answered for 500 ms.

| 192 servers, from 10 s after the fault | Failed | Waited over 0.9 s |
| --- | --- | --- |
| Before, by the tester | 70 of 4,000 | a quarter |
| Four racks, twice, and three racks | 0 of 10,000 or more | 0 |
| Racks not in the file, so only the rule and the shift help | 0 of 11,602 | 3 |

With two racks of three cut from each other, at 102 servers, keeping the detour shortened the longest wait after 40 s from 2.2 s to 1.0, in one run each. At 600 it was still 2.1 s, which may be a server's first use of a group.

**Not built.** Asking a second relay after 200 ms would save that first 2 s. But a relay is just as silent when its owner is dead, so every dead owner would cause dials, and [those have been a storm before](2027-01-08-the-router.md).

**Cost.** One small question every 5 s for each failed relay or path in use. If all three relays are dead, the first request waits 6 s.

**Tests.** `progress/a-silent-rack-keeps-failing-requests-in-a-large-fleet`, the two tests of "the first write and no other" of `viewsync-router/tests/forwarding.rs`, and those of `net/paths.rs`, one of which had asserted that a failed relay is used again after 5 s.
