# H466, H467: hundreds of near caches get their server evicted

**Cured** by [running all connections in slices of time](../2027-01-09-turns.md#2-the-runtime-one-task-for-all-connections). The rest of this page is from before.

**Found by** a model tester, as two regressions from the cure of [W460](2027-01-09-w460-bcast-got-only-a-null-invalidation.md). One member has 900 `BCAST` clients.

- H466: each warms up with five `MGET`s of 1,000 keys. Before W460's cure a `PING` waited 0.04 s. Tracking without `BCAST` already stalled, for 1.2 s.
- H467: each has read 300 keys, and 20,000 others are then loaded.

**Cause.** In H466, noting each key and invalidating the oldest have no share of the server's time. In H467, each client that gets a null is then told all its keys. That walk has a share, and so has delivery. Our untested guess is that the two together take all of a busy machine's time.

**Partial fix.** A `BCAST` request's keys are filed, forgotten and named 128 at a time, where each had its own entry and message. It does nothing for single `GET`s, or for tracking without `BCAST`.
These are three alternating runs of each, on three cores that other tests shared.

| | longest `PING` before | evicted | after | evicted |
| --- | --- | --- | --- | --- |
| H466 | 0.51 to 4.39 s | 3 | 0.22 to 0.33 s | 2 |
| H467 | 0.18 to 0.81 s | 2 | 0.08 to 0.13 s | 0 |

**Tried and dropped.** Also packing a request's keys in one buffer left H466 at 0.24 to 0.35 s, with a flat profile. H467 showed once in four runs of that build, so it stays listed.

**Not tried.** The cure for H466 is probably to give tracked reads a share, and hold them back beyond it. That needs fair turns among the waiting connections. W460's cure was not undone, since a sold seat that reads as free is worse than an eviction.

**Tests.** `cache/near-caches-that-warm-up-together-evict-their-server` and `cache/a-bulk-load-beside-warm-bcast-clients-evicts-their-server` are expected to fail at times. The first also passes after an eviction if no `PING` waited 0.3 s.

**Cost.** A key counts against the 64 MiB once for each different request that has read it, so overlapping `MGET`s bring early invalidations sooner.
