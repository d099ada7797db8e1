# Testing first logs, known views and dropped groups

A model tester tried these changes on real servers, and found only [an older fault](2027-01-10-a-slow-member-does-not-return.md).

| What was tried | Result |
| --- | --- |
| 14 runs of 75 s of an on-sale on seven servers, with kills, pauses, cuts, lost disks, crashes of all, moves and changes of `durable`. Half changed between this release and 0.4.0. | No wrong answer in 1.3 million calls, and no operator was needed |
| Over 200 times, a sidecar group was made durable under load and faults, and then crashed | No stable send was lost |
| A first log that is held unfinished, beside stops, crashes, rollbacks, another durable group, small disks and slow snapshots | Nothing lost, and nothing worse than 0.4.0 where both were run |
| 17 restarts with evicted, empty, old or absent disks, after outsiders could have been told of a view | The four that waited also wait on 0.4.0 |
| Groups and servers dropped from files, with `remove` before or after, and `retire` | Listings came back |
| Two groups with the same keys, beside servers of 0.4.0 | Both halted if their owners ran this release. They kept selling if not, as the manual says |
| A zone that returns after kills and cuts | Back within 1.4 s. 0.4.0 took at most 0.8 s |

**Leads.**

- The repairs of the rebuilt record and of `status` beside the only copy were only read. So was the bound on memory for joiners' shares.
- A seeker gives way for up to 5 s to a server of its zone that cannot join. That may delay the second member of a new durable epoch.
- A reload that still has a group clears a server's memory of its `remove` (`note_dropped_servers`).
- Once, `status` took about 5 s to call a group whole, and a member then stayed out after a pause. The second half matches the fault above, but that run did not record enough to be sure.
