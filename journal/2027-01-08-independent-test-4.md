# An independent test of answers that cross a loss

A tester (a model) that wrote none of the code checked [the last test's cure](2027-01-08-independent-test-3.md#a-seat-is-sold-twice-as-a-group-halts) and its neighbours, with real processes on six cores. Every verdict is model-labelled.

**The cure holds, but b8bb7256 had six other ways to sell a seat twice, repeat a write or lose data.** Five are cured, and the sixth is now a stated assumption.
Each needs a real loss first. All came from reading the code and then staging the case. No run under load found one.
[The patch beside this](2027-01-08-independent-test-4.patch) adds to the last test's scripts. It is evidence, and not fit to merge.

## Finds

| script | what happened on b8bb7256 | state |
| --- | --- | --- |
| `stale_restore` | A group forms from a survivor that is older than the backup. `restore --resume` keeps that survivor's keys and opens the group, so a seat in a hash is sold again | Cured by a6ac060f: the group stays halted |
| `backup_of_a_halt` | A backup of a halted, empty group replaces the only good file, and exits with 0 | Cured by 990ad87d: it is refused |
| `lower_epoch` | One clock is an hour fast at `init`. A forwarding server sleeps through a backup, the loss of every disk and a restore. The new epoch ranks lower, so its `DECR` is carried out again | Cured by 21303b71: `INDOUBT` |
| `old_answer` | The last test's bug, in the Python client. A founder replays a losing claim as the winner, and its caller is given that answer after the repair | Cured by bd174972: `InDoubt` |
| `blind_resume` | A second loss takes a Python replica's repair, and `resume` opens the group anyway | Cured by bd174972: `Halted` |
| `late_ok` | A forwarding server is paused with the owner's `OK` in its socket. It passes that on after a loss, a `RESUME` and a second sale | No cure, since any reply can be late. [The steps of a refill](../docs/operations.md#refilling-a-cache-group) now allow for it |

Each script was run again on its cure, and passed. The Go client had the same two faults and has the same cures, by reading only.

These remain:

- If one replica repairs and another resumes, a second loss still goes unnoticed (`other_resumes`). The manual says to use the same one.
- By reading, a client's call whose record was lost is carried out afresh if it is resent after `resume`. The manual says that it gets `InDoubt`.
- By reading, a backup file does not say that its group was halted. So `restore --resume` accepts such a copy, if it was given a new name.
- `restore` now advises `REFILL` and `FLUSHDB`. Beside an open group that answers `INDOUBT`, although it empties only the halted one (`flush_advice`).

## What held

| promise | tested through |
| --- | --- |
| No write is confirmed twice, and no loss is quiet | an owner whose last decisions reach nobody, and then lost disks, `force`, `force --gone`, moves, bad disks, and a second blow during the refill |
| The same while `durable` or `answer_at` is switched | edits while that owner sleeps, and crashes in the middle of an edit |
| No server reads the past | a reader at every server, deposed owners included |
| Scripts, transactions and values that span messages happen whole and once. `WATCH` sees every change | those scenes, and `watch`, in which a key comes and goes before every member restarts |
| A durable group loses nothing to one empty or old disk, and keeps its total order through restarts | the scene `stranded`, with the last test's judges, for the cache, sidecars and both clients |

Not tested: any promise of speed, TLS beyond the shared check's, the Rust API, `restore` or the clients' halts under load, and the changes to recovery and failure detection that landed after b8bb7256.

## The method

With `-loss`, **storm** has an operator who forces, refills and resumes. Every write takes the next ticket from a counter, and each refill moves that counter to the next ten million.
So whatever is lost, no ticket may be confirmed twice and the counter never goes back. A build from before the last cure fails this.

**My first judge was wrong, and failed five runs.** It also demanded that a halted group hold each write where its client had been told. That objected to 107 writes.
The 56 objections that were printed all concern writes which the other members answered while the old owner was stranded. Those members were then lost, and the owner replayed its own first attempt, as a founder may.
So a halted group can hold a sale that was never confirmed, and what survived is no record of sales.

The judge now excuses that only in a halted state, and only for an answer from before the new epoch. Two of the five seeds were run again with it. Nobody else has checked that change.

## Every run

Three to five runs of storm shared the cores, and my first scripts ran beside the shared check. *Cured* is a debug build of the cache with its three cures and 6153d76c, from before they were rebased.

| build | run | scenes | confirmed | verdict |
| --- | --- | --- | --- | --- |
| b8bb7256 | the shared promise check, seed 466067075 | 187 faults | 3,298,054 operations | 113 held, 0 broken, 1 not seen (`removed`) |
| b8bb7256 | the shared cases A and F | | | 6 of 6, and 4 of 4 |
| 2fdcd870 | loss, seeds 1, 2 and 4, as a control | 41 | 43,761 | seed 4 **sells a ticket twice**, as it must. The others missed it |
| b8bb7256 | loss, seeds 4 and 11 to 14: groups of three to five | 258 | 270,617 | all **failed** the first judge. No other objected |
| b8bb7256 | loss, seeds 13 and 14 again | 110 | 113,198 | clean |
| b8bb7256 | loss, seed 23: edits and second blows | 52 | 45,669 | clean |
| b8bb7256 | loss, seed 24: a group of two | 55 | 65,203 | clean |
| b8bb7256 | loss, seed 31: one clock is hours wrong | 68 | 51,620 | clean |
| b8bb7256 | loss, seed 32: a group of 11 | 40 | 59,890 | clean |
| b8bb7256 | `stranded`, seed 21: the cache | 63 | 81,145 | clean, with no halt |
| b8bb7256 | `stranded`, seed 22: total order | 64 | 159,944 | clean |
| 2fdcd870, b8bb7256 | the staged scripts | | | **the six finds**. `watch` was clean |
| cured | loss, seeds 41 and 42 | 98 | 113,659 | clean |
| cured | pipes, seed 43: faults of the owner | 103 | 157,663 piped | clean |
| cured | the scripts of the five cured finds, `flush_advice` and `other_resumes` | | | only `other_resumes` **fails** |

Some of my scripts were wrong at first. `lower_epoch` let the old reply through, and passed. `old_answer` passed in four forms, which took the wrong member for the sequencer or let the founder hear both claims.
It also ended twice with `Unavailable`: once an earlier script's replicas were still running, and once my filter had probably blocked a donor's connection.
