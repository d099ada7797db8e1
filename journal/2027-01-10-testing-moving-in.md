# Testing import, export and the commands that watch clients

The programs were unchanged. Redis was 7.0.15, unless another is named.

## Found

Each script in `tests/bugs` showed its bug in three runs of three, and passed with `CONTROL=1`.

| Script | What happens | Cause |
| --- | --- | --- |
| `import-takes-half-an-append-only-file` | It says "copied and verified", and 50 of 100 seats are sold again. So too with Redis 6.2's `appendonly.aof`. | Only the first bytes are checked. The fields `aof-preamble` and `aof-base` would tell. |
| `import-trusts-a-replica-that-is-cut-off` | The same, from a replica whose link is down. | `master_link_status` is not read. |
| `a-second-wait-takes-a-job-for-nobody` | 20 of 20 jobs go to workers that had hung up. | A wait that ends in an error resets `read_at`, so the next is within `PATIENCE`. With `CASE=held`, the connection is probably not read while it holds a command. |
| `import-is-shed-under-a-deadline` | With `deadline_ms = 200` and members 20 ms apart, three runs copy 1,900 of 20,000 keys. | It sends pipelines of 4 MiB, and no `CLIENT DEADLINE 0`. |
| `export-cannot-be-repeated-after-a-crash` | The second run is refused, after a lone server's restart. | The cache postpones deadlines, and `Standing::Later` forgives that only in the destination. |
| `import-refuses-a-user-with-exact-keys` | `NOPERM`, for a key that the user may write. | The scratch key is outside a pattern that does not end in `*`. |
| `import-cannot-skip-a-module-in-a-file` | `--skip-unsupported` fails, and the error asks for a newer Redis. | The private Redis lacks the module. |
| `slowlog-misses-slow-listings` | `KEYS`, `SCAN`, `DBSIZE`, `FLUSHALL` and `WATCH` wait for 0.5 s at a server outside the group, and are not logged. | `WATCH` is skipped. The others seem to wait before their clock starts. |

Seen once, with no script:

- An import into a group with `evict_expiring` evicted 3,055 of its 5,000 keys and said nothing, although "neither deletes keys".
- The check for room adds up all groups, so one tag that overfills its group passes `--dry-run` and then gets `OOM`. So does a replaced collection that does not fit twice. Both say "run this again".
- An export by a user with `keys = ["seat:*"]` does not say that it left out the rest.
- `export URL 127.0.0.1:6379` writes a file of that name. A pipe as the source gets "No such file or directory". A token file with a byte-order mark gets `WRONGPASS`.
- `HOTTAGS` counts only the first key of `MGET` and `DEL`.

## What held

- 23 sets of odd values went in and out of Redis 7.0.15, Redis 8.8.0 and Valkey 9.1.0: extreme scores, deadlines and stream IDs, pending entries, long keys and sizes at the encodings' edges. The judge was the commands' own verification.
- Six rounds of import, export and export to a file met 91 kills, stops, pauses and cuts among four servers. 39 runs were cut short, 16 of them by a signal, and repeated. `DEBUG DIGEST` matched the source in all 12 comparisons, and no draft was left.
- 28 exports, and a client's scans, missed no key during 20 splits and 20 merges.
- 18 pipelines with a wait were each ended in three ways, in seven settings of faults. Only the cases above lost a job.
- Three primaries of a Redis Cluster, Redis 6.2 in both directions, and files from `redis-cli --rdb`.

## Leads left

- A full disk or a power cut while an export saves. Its directory is not synced.
- A Redis Cluster that is moving slots, and a cache in the middle of an upgrade.
- Hanging up over TLS or a Unix socket, and just after a move, when any pipelined command can be held.
- `SLOWLOG` and `CLIENT LIST` under users' rules after a reload, and with thousands of connections.
