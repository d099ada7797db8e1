# The cache beside Redis, under faults

A model tester recorded what the cache's clients saw, on managed fleets of seven servers with TLS. No confirmed write was lost, and no reply was wrong, but for the three small finds below.

| What was tried | How much | Result |
| --- | --- | --- |
| The earlier recorder, with power cuts, moves, drains and backups | Seeds 710231, 710577 (two faults at once) and 710913 (at committed) | All passed |
| Random commands of every type, in pipelines, scripts and transactions, with each reply compared to Redis 8's. It had named users, prefixes, full and evicting groups, watches, near caches, listings and refused transactions. Servers were killed, paused, cut off and erased, disks filled, and settings changed. | 700,000 replies, and 500 moves | Held |
| The same beside servers of 0.4.0 | Two runs | Only the two faults of 0.4.0 that the changelog names: `NOSCRIPT`, and the halt of a full group |
| Reads that race a write or an expiry, in each mode of tracking, and messages straight after each kind of subscription | 52,000 stale reads, and 11,000 messages | Each was told, or its client disconnected |
| 26 restricted users against every command, plain, in scripts and in transactions | 76,000 requests | No foreign key was read or written |
| Workers that hang up during a pop | 10,000 rounds | No element twice. None lost with no fault. Nine rounds lost some beside moves and restarts, and servers logged 13 such losses |
| `FLUSHDB` in pipelines during moves; splits, merges and reused names beside an absent server; rolling a drained, full group back to 0.4.0 | 4,300 flushes, 200 commands, three runs | Held |
| Near caches, subscribers, watches, waiters and a loaded script across a `force` that lost data, also at a paused server | One run that halts, and one that carries on | Held |

The finds: [a new group lacks the loaded scripts](2027-01-10-a-new-group-lacks-the-loaded-scripts.md), [a publisher forges an expiry](2027-01-10-a-publisher-forges-an-expiry-in-another-database.md), and [`BUSYGROUP` counts as overload](2027-01-10-busygroup-counts-as-overload.md).

## Leads

- A client that subscribes just as its server returns from a cut can hear messages that were published up to 8 s before. The feed goes on from its old position. No page rules that out, but Redis never does it, and a client may have heard them at another server.
- A user with `write` on any keys may send `VOIDSTAMPS`, which voids everybody's stamps. By the code it also ends every loan, so it could fail an `import` or lose another user's pop.
- A script from `SCRIPT LOAD` is lost to its own connection by another's `SCRIPT FLUSH`. The manual's two paragraphs can be read either way.
- Only read: a read that is under way at a move or a gap is not named to libraries that ignore a null invalidation. A pop that is put back can restore a deadline that `PERSIST` has since removed.
- Not tried: stock libraries, Sentinel under load, and the cluster port or power cuts beyond the earlier recorder.
