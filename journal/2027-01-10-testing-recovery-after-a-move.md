# Testing the cures for recovery after a move

All runs used release builds with [those cures](2027-01-10-recovery-after-a-move.md), as separate processes on two shared cores. A power cut here is a `SIGKILL` of every server.

## Found

Each script is in tests/bugs/managed, and each case passes with `CONTROL=1`. [All three are cured](2027-01-10-recovery-after-a-move.md#a-second-testers-finds).

| Script | What happens | Cause |
| --- | --- | --- |
| `recover-misses-that-the-fleet-is-managed` | After `create --tag`, the source's servers return empty with their old files, and the rest answer `recover` 0.5 s late. The source, which has `carry_on`, starts with its whole first share, and 200 seats of a target that lost nothing are sold twice (3 of 3). `status` then finds no fault, and backups fail. `force` does the same (1 of 1). So do files with `managed = true`, if the delay also covers the servers' start (1 of 2). | After 250 ms the command takes the fleet for one that is not managed. `check_order` lets its order pass, since the record has the group. The group is not movable, and one that is not halted when it becomes so never awaits its pieces. |
| The same, with `CASE=halt` | `recover` lists the right keys, and the `RESUME` that it prints is taken. The same 200 seats are sold twice (3 of 3). The script resumes at once, without the wait for clients' timeouts, and must beat the record to the empty servers. | The owner has no record, so `will_await_pieces` is false. |
| `an-audit-overlooks-a-stopped-group` | One old disk and a bare majority take the record back to before a split. The target's server answers, but its group is stopped. `recover` forces the source and lists every slot. An empty machine replaces the gone one, the target resumes by itself, and 100 seats are sold twice (3 of 3). `status` finds no fault, and backups fail. | Of the groups that the record lacks, the audit hears only from those that run. Nothing stops the others from resuming later. |
| `an-audit-gives-seats-to-a-group-that-carries-on` | After such an adoption, the target has lost its disk. An unrelated group of sessions is given its seats, and sells 50 again with no halt (3 of 3). `recover` and `status` exit with 0. | The source is sure of its gift, and a halted heir is only preferred. |
| The same, with `CASE=no_heir` | No group gets those slots, and their keys answer `CLUSTERDOWN`. `status` exits with 0, and `backup` replaces a file of 100 seats with one of 50 (2 of 2). `restore`, `create` and `move-keys` all refuse to bring the slots back (1 of 1). | `settle` drops a piece that has no heir, and no group reports a loss. |

A smaller one has no script. After it has forced a movable group with `carry_on`, `recover` can say that the group is halted and exit with 3, just before the group is told its pieces.

## Tried

| What | How much |
| --- | --- |
| Random moves on seven servers with adopted files, under load, with power cuts, erased disks, stale survivors, pauses and drains. A script ran `recover`, and refilled the keys that it printed. | 3 runs, 48 rounds, 41,400 answers, 51 refills and 40 backups, with no wrong answer. One backup seemed to lack a key, which lay across two parts. |
| `adopt` and `init` in place of `recover`, with the same late answers | 1 run each, and no harm |
| `recover` while the forgotten target's server is silent | It asks for `--absent`, 2 of 2. |

## Leads left

- `backup`, `restore` and `remove` can also miss that a fleet is managed.
- An operator who is far from the servers with a record may always miss it, since a TLS handshake counts towards the 250 ms.
- A target that is in the old record, but not movable there, never reports `may_have_lost`, and so cannot be an heir.
- If both groups of an open move lose data, the piece returns to a source that may carry on.
- A group may be created under the name of a merged one, and then be forced from an old disk.
- Not tried: network cuts, the cluster port, full disks, and disks that lose unsynced writes.
