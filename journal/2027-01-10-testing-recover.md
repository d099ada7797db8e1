# Testing `recover`, `force` and `RESUME` beside moves

All runs used release builds of d0918d9b, as separate processes on two shared cores. A power cut here is a `SIGKILL` of every server, so no unsynced write was dropped.

## Found

Each script passes with `CONTROL=1`. [The first four are cured](2027-01-10-recovery-after-a-move.md).

| Script in tests/bugs | What happens | Cause |
| --- | --- | --- |
| `managed/recover-revives-a-merged-group` | After a merge, one server of an adopted fleet returns with an empty disk and its old file. For about 5 s it has no record, and seeks the merged group. `recover` starts that, and after the printed refill 100 seats are sold in both groups (4 of 4). With `carry_on` it needs no `RESUME`, and exits with 0 (3 of 4). `status` then finds no fault, and backups fail. A file with `managed = true` did not show it (0 of 3). | `recover` and `force` take stopped groups from the survey, and never ask whether the record has them. Their census has no custody, so `pieces::veto` does not run. |
| The same, with `CASE=old_disk` | One disk from before the merge revives the group at any later time, and backups fail (2 of 2). No seat was sold twice, since every router had the record. | The same. The tombstone has ended. |
| `managed/status-lists-too-few-keys-for-a-refill` | A target loses its disk just after it has opened a piece, and the source is down. `status` says that a refill "must have just these keys", without that piece, although it also says that the group waits to be told. That file is taken once the source is back, and 20 seats are sold again (4 of 5). | `say_moves` prints the ledger for any halted group, and an assignment does not change the epoch. `recover` also prints a list for a group that will await its pieces. |
| `managed/a-merged-group-returns-with-an-old-record` | One old disk and a bare majority take the record back to before a merge. The merged group is forced, refilled and resumed while the audit waits. Its 100 new sales vanish at the audit, and backups and a merge fail (2 of 2). | It is not `movable` in that record, and `will_await_pieces` ignores a pending audit. A group that has resumed takes no assignment. |
| `answers/a-wait-behind-a-write-takes-a-job-for-nobody` | Workers send `SET` and `BLPOP` together while their group is down, and hang up. All 20 later jobs are popped for them (4 of 4). A piece that is between two groups shows it too. | `withdraw_try` looks only at the first request of the backlog. |

Smaller ones have no script:

- `recover` tries to force a group that never started, fails, and so prints no refill for the groups that it has forced. `status` gives the right advice.
- `recover` and `force` can say "nothing was done" after they have replaced the directory.
- For a halted group with no piece, `recover` says "It holds .", and `restore --resume` leaves it halted.

## Tried

| What | How much |
| --- | --- |
| Random splits, merges, tags and moves on seven servers, with a fault aimed at the copy, the gift, the opening or the recording. The faults were power cuts, up to four erased disks, a stale survivor, pauses and drains. A script ran `recover`, and refilled just the keys that it printed. Groups were durable, at `committed`, or in memory. | 8 runs, 125 rounds, 70,492 answers, 146 refills and 105 backups. Both runs with adopted files met the first find. The six with `managed = true` had no wrong answer, and two ended at a group that never started. |
| A search of each of those backups for every earlier sale | Four each seemed to lack one key. In the one file that was kept, the key lay across two parts. The other three were not traced. |
| `recover --gone` of a source from before its first move, halting or not | 2 runs |
| `recover` and `restore` of a group that never moved, after its neighbours had merged and split | 1 run |
| `recover` of a movable group that is over its memory limit | 1 run |
| `recover` at an empty server whose old file has other settings for a group that still exists | It is refused, 6 of 6. |
| Restores of six types and four prefixes, from three layouts into a fourth | 5 restores of 192 keys |
| Sleeping waiters that hang up while the target is paused or down after a gift | 120, and none took a job. Of 120 that began then, 3 did, beside a paused target, which the manual allows. |

## Leads left

- `init` may revive a merged group as `recover` does, and with no halt, if its whole roster is empty and has old files.
- An audit gives a piece that nobody remembers to the first group that may have lost data, even one with `carry_on`.
- If both groups of an open move lose data, the piece returns to the source, which may have `carry_on` although the target halts.
- A move from several sources is begun one source at a time by the command, so it does need its command.
- Not tried: the cluster port, wrong clocks, full disks during a handover, disks that lose unsynced writes, and network cuts.
