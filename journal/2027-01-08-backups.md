# Backups of the cache

**The problem.** A copy of a data directory is a copy of old votes, so an operator had no safe backup.

| question | chosen | instead of |
| --- | --- | --- |
| What is copied | The engine's snapshot at the owner, after a read has settled. It shares the engine's memory, and is encoded on another thread | `SCAN`, which is of no one moment. Joining as a learner, which needs a place on the roster |
| How it travels | Pages of 2 MiB through the operator port, which has the token and TLS already | One stream, which that port's limit of 30 s would cut |
| How it is restored | As an ordinary refill, so that every guard against a late or repeated file applies | Installing a snapshot, which would be a second way to replace a state |
| A key that the group has | Kept whole | Overwriting, which undoes newer sales. Merging collections, which puts a sold seat back into a set of free ones |
| A large collection | Built under a scratch key in its slot, and renamed | Building it in place, where a second run would keep half of it |
| A new group | Halted first, by `force` or by `HALT` | Filling it while buyers claim its seats |
| Afterwards | Halted, unless `--resume` is given | Opening it, which by default would sell every later sale again |

The speed of neither command has been measured. Groups are copied and filled one at a time.

## What the independent test found

- **`restore --resume` sold a seat twice.** I had kept a group's own keys since they may be newer than the backup. If the group formed from a survivor that had been paused, they are older.
  Comparing values would miss a key that was deleted before the backup, such as a sold-out set of free seats. Comparing counts of edits fails once a refill has added some. So `--resume` now opens only a group that had no keys.
  The cost is that a second run, as after an interrupted restore, needs a `RESUME` by hand.
- **`backup` destroyed the last copy.** After every disk was lost, a scheduled run replaced the good file with the halted group's empty state. A halted group's copy now replaces no file.
  The owner says whether it is halted along with the snapshot, since the survey before it can be out of date.
- **A write happened twice across a restore.** With every disk lost, the new epoch is numbered by the clock, and ranked below one that a fast clock had numbered. A batch in doubt since a *higher* epoch is now forgotten too.
