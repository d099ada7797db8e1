# Why seeds of the durable cache fail

Of 12,000 seeds of `--durable --cache` from 81,000,000, at 228678b9, five failed. So did two of 8,000 from 83,000,000, at 7476b86f.

| seeds | check | cause |
| --- | --- | --- |
| 81001023, 81004939, and by its look 83003431 | `recovery` | A lone founder copies a snapshot of 70 KB in parts of 256 bytes. Its budget of 8 or 16 KiB lets about one part cross in each round trip. That is the known issue of a new durable epoch, at a budget far below the least that a fleet file allows |
| 81001929, 81009505, 83000080 | `recovery`, `everyone-returns`, `restarts` | An outsider withholds its consent and the group needs `force`, apparently as in P37 |
| 81010388 | `cache-halts` | Each of two servers is forced alone while the other is down, and the first loses its disk in between. The second reports no loss. The first epoch had sold nothing |

`--cache --from 3232` has P37's cause: a retired server keeps the record of a `force` that never took effect.
