# Testing moves of keys

All runs used release builds of a74b1d22, as separate processes on four shared cores.

## Found

Each script passes with `CONTROL=1`.

| Script in tests/bugs | What happens | Cause |
| --- | --- | --- |
| `managed/an-early-resume-revives-keys-that-have-moved` | A source is forced from a state older than its first move, and opened at once. It serves its whole old share for good. Backups and a merge fail (4 runs of 6), and a server that was paused over the move sells 100 seats again (2 of those 4). | The group takes `RESUME` in the seconds before it is `movable` again. `State::awaits_pieces` then asks for no assignment. |
| `managed/a-second-audit-uses-the-first-ones-reports` | After a second adoption the record lacks a moved piece. After a power cut its keys get `CLUSTERDOWN`, and `status` finds no fault (4 of 4, when the controller stays the same). | A server that is the controller of both directories keeps its `Mover`, whose `Audit` is still steady. |
| `managed/removing-a-target-stops-every-listing` | A whole piece moves, and its new group is removed. `DBSIZE` then waits 10 s and fails, as do the piece's keys, until the empty source is removed too (2 of 2). | Routers give an unclaimed share back to its first group, which turns every request back. |
| `backups/a-merge-hides-a-loss-from-backup` | A group loses data and is merged. The next backup replaces the only file with the lost sales (2 of 2). | `may_have_lost` is false for a group that no longer exists. |

## Tried, with no wrong answer

| What | How much |
| --- | --- |
| Random `move-keys` and `merge`, with names used again, beside pauses of up to 14 s, cuts, kills of one server or all, and changes of roster. Clients checked counters, reads across servers, subscribers, tracking, `WATCH`, listings, `BLMOVE`, scripts, flushes and backups. Commands of six types were compared with a group that never moved. | 6 runs, 189 commands, 59 faults, 164,000 increments, 614 flushes and 23 backups |
| `RENAME`, `COPY`, `LMOVE` and deadlines across slots while a piece of 300,000 keys is cut | 20 cuts, 9 kills and 8,500 commands |
| The source or the target loses its only disk during a move, often just after the gift. In some runs the directory is killed, or loses its disks too. No key may read as absent, and the other group may not halt. | 131 losses. One led to the second find. |
| Splitting a group that is full, whether it refuses or evicts, and merging a full one | 1 run |
| A source that is not durable and has `carry_on` restarts beside a state from before its first move | 2 runs |

`EVALSHA` of a script that only `EVAL` had loaded got `NOSCRIPT` now and then, also in a run whose only fault was a paused server in no cache group. That was not traced, and clients recover from it.

## Leads left

- A *target* that is forced from before it was `movable`, and opened at once, probably never serves the piece that it had gained.
- A record that goes back to before a `merge` has a source with no files. `force` would start that with its whole share, and the same early `RESUME` may follow.
- A group that is created, loses data and is merged between two backups is in neither file, so `backup` cannot know of its loss.
- A group that is merged and created again has another lineage, so `backup` may refuse to replace its file though nothing was lost.
- Routers pass on claims for removed groups, and forget them only when the ledger next changes.
- Not tried: wrong clocks, full disks during a handover, the cluster port, `deadline_ms`, `drain` and automatic replacement during a move, and disks that lose unsynced writes.
