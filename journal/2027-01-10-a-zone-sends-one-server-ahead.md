# A returning zone sends one server ahead

**Found by** a story that was written with [the cure for H602](2027-01-10-one-root-behind-a-queue.md#still-open). Eighteen members fill half of their zones' uplinks, and one zone is cut off for 500 ms.

**How it showed.** The zone's six servers never got back in, and sends stalled.

**Cause.** There are two. Each learner is fed a copy of all the traffic, and with no member in their own zone all six took it from afar. Then the flush that admits one sends each member its own copy of whatever is still queued.

**Fix, of the first.** A seeker with no willing donor in its zone waits, if a server of that zone comes before it by name, or is already in the view. It goes by the answers that it has anyway, so nothing is added to the wire. It waits for at most 5 s, in case that server cannot join.

| rule | seeds of the story that are well 5 s after the cut |
| --- | --- |
| none | 0 of 20, and none after 20 s either |
| Wait while the zone has no member, for up to 2 s | Not the one that was run. Under pressure an admission is put off for 2 s, so the wait had run out |
| The same, for 5 s | 4 of 6. The first server is in the view before it can be a donor, and the rest then went to far ones |
| **Wait until a near member is willing, for 5 s** | 16 of 20 |

The other four had not recovered after 20 s. In each the first admission's flush took 0.5 to 0.7 s, against 0.04 and 0.23 s in two that recovered. So the second cause remains, and the story's own seed is among them: it is still a known issue. A cut that is fetched within a zone is the thing to try.

**Cost.** A whole zone returns in two joins, one after the other. A donor feeds four learners, so in a zone of over five the rest still go to far donors.

**Tests.** `a_zone_that_returns_takes_two_snapshots_from_other_zones`, and `a_zone_returns_without_its_first_server_if_that_cannot_join`.
The first counts 2.7 copies between zones, and 6.7 without the rule. Of 8,000 fresh seeds, two left a narrow uplink full, as they do without it: `--durable` 942000001478 and 942000003674.
