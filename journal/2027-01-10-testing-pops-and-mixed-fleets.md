# Testing the cures for pops, mixed fleets and stock clients

A model tester tried 25eaaf05, 1125490d, 1a6588a5 and 240b19ad on real processes, and found five bugs:
[Redisson's locks](2027-01-10-a-redisson-client-with-many-locks-loses-them.md), [an undone delete](2027-01-10-a-pop-that-is-put-back-undoes-a-delete.md), [a pop behind a slow reply](2027-01-10-a-pop-behind-a-slow-reply-is-lost.md), [a pop in the wrong place](2027-01-10-a-second-pop-is-put-back-in-the-wrong-place.md) and [a needless doubt](2027-01-10-a-pause-under-an-old-owner-leaves-a-write-in-doubt.md).

## The changed tests

| Test | As strict as before? |
| --- | --- |
| The two for ioredis | No: they now test other settings, and the worker's has no control. The old settings do fail on Redis with Sentinel, in all three stories. Only a server could prevent the case of another group's failover, as [the entry](2027-01-10-ioredis-forgets-a-watch.md) admits. The changelog does not tell users to change their settings |
| `a_pause_of_this_server_fails_no_request` | Only for an upgraded owner. Its old story now expects `INDOUBT`, which is the fifth bug |
| `whatever_a_pop_takes_can_be_put_back_as_it_was` | Stricter: the same pops and values, and also deadlines and a follower |
| The comparison with Redis | Yes. Only `VOIDSTAMPS` is exempt, which Redis lacks |
| `moves-watch-survives.patch` | The same mistake, and it applies. It was read, and not run |

## What held

- 130,000 jobs in lists, sorted sets and `NOACK` streams, with workers that hang up, under kills, pauses, stops, splits and merges. None came twice. Twenty were lost, in the two runs in which pops got `INDOUBT`.
- 900,000 increments, reads and claims were linearizable under those faults and cuts, with and without servers of 0.4.0.
- No upgraded owner halted a member of 0.4.0 in a full group, as those joined, were wiped or were rolled back. With every member upgraded, no delivery got `OOM` at a change of view, or behind a cut link.
- The changelog's steps for members that have skipped data kept every sale, in groups of three and five.
- Four imports at once were verified, beside a split and kills of the owner.
- Cluster clients on either map heard each event once, from every seed, through kills, moves and changes of roster.
- Pops went back after a reset, TLS's `close_notify` and a subscriber's disconnection, and woke other waiters.

## The cures of those bugs

A development build of them was tried briefly.

- [Redisson loses its locks after a merge](2027-01-10-redisson-loses-its-locks-after-a-merge.md).
- Since a receipt ends with its tenure, graceful restarts lost 62 of 13,815 jobs, where none had been lost. That is now logged, and a known issue.
- A member that is popped, added again with `ZADD NX` and sold was still put back, and so was sold twice. That has since been cured.

## Leads

- If the owner is upgraded first, against the advice, a durable group does not mend once the halted members have made a checkpoint. The owner keeps its files, but `status` first offers `REFILL` and `RESUME`, after which it would give them up.
- If all three crash in that state, and are upgraded, the first write stalls the group until the halted members are restarted, as `status` says.
- A push that puts a pop back is not repeated after `INDOUBT`, so an outage of 10 s can end its minute.
- An element can come back with no deadline, if a producer has made its key afresh meanwhile.
- A stamp from an owner of 0.4.0 is a plain watch, which `VOIDSTAMPS` does not void.
