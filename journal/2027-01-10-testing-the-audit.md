# Testing the audit

All runs used release builds with [the second round of cures](2027-01-10-recovery-after-a-move.md#a-second-testers-finds), as separate processes on two shared cores. A power cut here is a `SIGKILL` of every server.

## Found

Each script is in tests/bugs/managed, and passes with `CONTROL=1` (one run each, of its default case). All need an adoption by a bare majority. Only the first needs no old disk.

| Script | What happens | Cause | Smallest cure, untested |
| --- | --- | --- | --- |
| `an-audit-takes-a-reused-prefix-from-its-new-group` | While a is down, a merged prefix leaves its group, is removed, and is given to a new group. After `recover --gone b,c` the old group has it again, and sells 100 seats twice (3 of 3). If it halts, the keys still leave the new group (2 of 2). `status` and `backup` exit with 0. | a's stale report has the merge's serial, and a first piece has none. | An unsure group wins no piece that a sure one serves. |
| `the-remedy-for-lost-keys-frees-sold-seats` | The operator follows `KEYS ARE LOST`, and all 100 seats are sold again, even the 50 that were safe (2 of 2). With `CASE=silent` their group is back and serving, and `status` still gives that advice (2 of 2). | `create` opens the group, `restore` refuses a file with only some of its slots, and the refill gets `NOTHALTED`. | Do not print that remedy. |
| `an-audit-gives-seats-to-a-group-that-evicts` | Sessions inherit half of the seats, and evict 50 holds (3 of 3). | A group that carries on halts once if its note and the record differ, and the audit asks only whether it is halted. | Have no heirs. |
| `an-audit-gives-away-the-keys-of-a-cut-off-group` | A target that the record lacks runs, but is cut off from the controller. A halted group inherits its keys, and 50 seats are sold in both (3 of 3). | `force` sees it running, and the audit does not see it. | Have no heirs. |
| `a-forced-source-carries-on-with-its-old-share` | `recover` exits with 0, and 100 seats of a running target are sold again (3 of 3). Routers are right 8 s later, but backups fail. | It is forced from before its first move, and never halts. This had been only reasoned. | Halt whatever is forced while an audit is pending. |

## Tried

| What | Result |
| --- | --- |
| `recover --seed` at a stale server, with the directory gone | The group halted, and the right keys were listed (1 run). |
| The forgotten target is killed before the audit, and returns after it | An heir took its keys, and backups then failed, but no seat was sold twice (2 runs). |
| It is cut off before it has resumed | `recover` refuses (2 runs). |

## Leads left

- A source that stopped with a gift in its record may give the piece, at an audit, to a target that has since been removed.
- An emptied group whose first piece was removed with another group may be reported as having lost keys.
- `create` is allowed between the end of the doubt and the audit.
- A group that the audit missed never enters the ledger, so a later loss there may never be answered.
- Not tried: random faults under load, the cluster port, and disks that lose unsynced writes.
