# Testing the operator's tools

A model tester followed the manual on real processes, and found four bugs:
[the first file](2027-01-10-recover-with-the-first-file-frees-sold-seats.md), [a group that sold unseen](2027-01-10-a-group-that-sold-unseen-is-created-again.md), [one that cannot be forced](2027-01-10-a-group-that-the-record-never-saw-cannot-be-forced.md) and [a member with no log](2027-01-10-a-member-that-missed-durable-counts-as-an-empty-disk.md).

## Power cuts

875 cuts dropped unsynced sectors during or just after moves, drains, creations and changes of `durable`. Syncs took up to 60 ms more on some disks. After 356 one disk was empty, and 243 had a second cut during the restart. No sale was lost silently. A group that halted was refilled before it was checked.

| Cuts | Outcome |
| --- | --- |
| 683 | Every group came back by itself, with every sale |
| 96 | A group that was not durable, or not yet, needed `force` or halted |
| 91 | An interrupted creation had to be removed and repeated |
| 2 | An interrupted `split` left its new, empty group halted |
| 2 | A member with no log and one empty disk needed `force` |
| 1 | A move to one server needed `force` with every disk whole. That server had just founded an epoch alone |

## What else held

- 53 random runs had about 175 disasters, among moves, replacements, backups, restores, upgrades and rollbacks. They had empty, copied and gone disks, stale files, and interrupted or simultaneous runs of `recover`. No seat was lost or sold twice. 21 runs ended early, at a mistake of the script or a printed step that it did not know.
- Rolling from 0.4.0, back and forth again, failed no request at a running server but with 0.4.0's own `NOSCRIPT`, and lost no job.
- Recovery after `revoke`, and a rebuild from a file that was newer than the survivors' records.

`import` and `export` were only read.

## Leads

- A group that a rebuilt record has forgotten can only be created, which opens it to buyers before `restore` can halt it.
- After an interrupted `recover`, a repeat left the gone on fixed rosters, and `apply` of a new server then waited for over 100 s.
- With TLS, a command calls every server of 0.4.0 silent if most servers of its file have been retired, and offers `recover --gone`.
- A drained server can answer `INDOUBT` as it stops gracefully.
- Two revoked servers of three go on selling together, although the manual likens a revocation to a crash.
- Copied old disks in two disasters in a row gave `TWO PRIMARIES` once. Another run asked for a reload of files in a managed fleet. Neither remedy was tried.
- `restore` dates a backup by the clock of the machine that took it, so a fast one would shorten the refill.
