# A group of sessions can evict

**The problem.** A full group refused 1,590 of 3,000 new sessions, although every key had a deadline. That is right for seats, but it turns a rush into failed logins.

**The rule.** With `when_full = "evict_expiring"`, a request that ends beyond the limit goes on to delete the keys whose deadlines are nearest, until it fits. The deletions are its own last edits.
So members stay identical with no new kind of edit, tracking and `WATCH` work as for any `DEL`, and a request that is refused or taken back evicts nothing.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Which keys | The nearest deadline, exactly, from the index that expiry has | LRU: every member answers reads, so the owner does not know what is in use. Sessions whose deadline slides come out in the same order |
| When | Within the write | The owner's sweep could keep some room free. But a write's growth is known only afterwards, so a large one or a burst would still get `OOM` |
| A write's own keys | Spared | A short-lived key would be answered `OK`, and be gone already |
| A limit that is lowered | Each write frees twice what it adds | All at once would pass a request's limit on time. Freeing only what it adds would never come down |
| While a piece is paused for a move | The write is sent again | The piece may not change, and `OOM` would fail a login for no lasting reason |
| While halted | Never | A restore would push out its own keys |
| 0.3.0 | The file must say `format = 8` | An old member halts at a setting that it cannot read. A group agrees on its format and its settings together, so neither changes while an old member is on the roster |

A full group that can evict is not `failing`, and neither `status` nor `ViewsyncCacheNearlyFull` warns of it.

## Figures

One server in memory, and `redis-benchmark` with eight connections, on the same two cores of a busy machine. Each is the server's CPU for one `SET ... EX`, in microseconds, in three alternating runs. Full is a limit of 32 MiB.

| Value | Not full | Full | Redis, not full | Redis, full, `volatile-ttl` |
| --- | --- | --- | --- | --- |
| 100 bytes | 15.5, 9.8, 10.1 | 23.5, 15.7, 10.5 | 9.5, 7.2, 6.5 | 9.6, 6.2, 5.7 |
| 90,000 bytes | 1,498, 878, 1,057 | 685, 462, 442 | 160, 205, 118 | 205, 137, 83 |

The machine's noise is as large as eviction's cost for small values. Large ones are cheaper in a full group, probably because it reuses memory. The gap to Redis for those is there without eviction too, and was not traced.

## What is left

- The simulator's cache runs never turn eviction on. A real move has not met it, and only the engine's test shows a write being put off.
- A move must refuse to take keys from a group that halts to one that evicts.
- `INFO` counts what this server has seen since it joined, so members that joined at different times differ.
