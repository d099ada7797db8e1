# Testing reads at members

A tester who wrote none of it read the code of marks, and tried the unchanged programs as separate processes, on four shared cores.
Three bugs showed, and 0.3.0 has none of them. All three have since been [cured](#cures).

## Finds

| script in `tests/bugs` | with the trigger | passes |
| --- | --- | --- |
| `expiry/a-member-confirms-a-hold-that-it-never-makes` | Two buyers are both told that one seat is theirs, and it stays free. | On 0.3.0, with a right clock, at the owner, and with no server down |
| `answers/evalsha-gets-noscript-straight-after-eval` | A transaction is half done, with `NOSCRIPT`. | On 0.3.0, and with no restart |
| `fairness/runaway-scripts-at-a-member-hold-up-its-reads` | A `GET` waits for seconds (3.0 and 1.2 in the first two runs). | On 0.3.0 (0.07 s), and at the owner (0.06 s) |

1. **A hold that is never made.** `MarkTime::context` takes any stamp that is later than the mark's for one that came after the mark. An old stamp is later too,
   once the group's time has gone back: here an owner restarted in a view of two with one fast clock, and then the third server returned. Until the next write,
   members are an hour ahead. `SET NX GET EXAT` of a free seat then has a deadline that has passed, which makes no edit, so nothing sends it to the owner.
   `TTL` differs too: 600 at members, and 4197 at the owner. Relative deadlines (`EX`) do make an edit, by the code.
2. **`NOSCRIPT` after `EVAL`.** A member leaves a script to the owner only when it first compiles it. A later owner never gets it.
3. **Runaways.** A member gives every request a whole trial of 8 ms, outside `LongRequests`. A failed one ends the batch, and the rest keep their order.
   With 8 pipelines of runaways for 62 groups ([script](2027-01-10-testing-reads-at-members/test_runaways_in_many_groups.py), one run each), the slowest sale in another group took 1.15 s, and 0.24 s on 0.3.0. Nobody was evicted.

A first version of script 1 stopped all three servers and started two. It could not be played, on either release, since two disks wait for the third.

## Cures

1. A mark's time now says how many edits the owner had made when it was taken. A member moves the time on only if it has applied more.
   The mark's index would not do: it is taken at the end of the round, and so can cover a hold that was made after the time was.
   Also, `SET`, `MSETEX` and `RESTORE` go to the owner if they would store a value whose deadline has passed. So a member's time never decides a claim.
2. `EVAL` always goes to the owner, unless `SCRIPT LOAD` has stored the script. To remember which term's owner has it would miss an owner that forgets it.
   The cost, which was not timed, is that a client which only ever sends `EVAL` gains nothing from marks. `EVALSHA` is still answered at a member.
3. Once a request outlasts its trial at a member, that server leaves every request to the owners for 100 ms, in all its groups. They have the rules for long requests.
   Two other ways were turned down unbuilt. The owner's count of failed trials is reset only by a long run, which a member never has. Brief tries of 0.3 ms would still need a dozen rounds of marks for 200 runaways.
   The cost is that a steady stream of long requests at a server has it forward everything, as 0.3.0 did.
   The slowest `GET` now took 0.11 and 0.10 s. The case of 62 groups is not shown to be cured: on overloaded cores its slowest sale took 0.89, 0.35 and 0.95 s, and 0.44 and 0.69 s on 0.3.0.

## Load under faults

[The script](2027-01-10-testing-reads-at-members/test_load.py) has clients at every server: counters, reads, scripts, losing claims, holds of 300 ms, `WATCH`, near caches, and `READONLY` at the cluster port.
It draws kills, stops, crashes of all, long and short pauses, cuts, lost packets and slow syncs (half of those followed by a crash of all).
It checks real-time order, lost and repeated writes, one winner for each seat, expiry, and near caches that stay stale for 8 s. A client that lied on purpose was caught.
Its crashes are `SIGKILL`, so they drop no write that has reached the kernel. Clocks were right.

| group | seconds | faults | reads | increments | verdict |
| --- | --- | --- | --- | --- | --- |
| 3, stable | 50 | 19 | 57,657 | 11,293 | no wrong answer |
| 3, committed | 50 | 15 | 67,314 | 18,927 | no wrong answer |
| 5, stable | 80 | 24 | 95,498 | 20,246 | no wrong answer |
| 5, committed | 80 | 30 | 79,273 | 21,150 | no wrong answer |
| 3, stable, rolled from 0.3.0 to format 8 before the faults (no cluster port) | 80 | 20 | 63,306 | 19,483 | no wrong answer |

## Old scripts, aimed at a member

The 27 older scripts in `fairness`, `memory`, `notifications` and `full-disks` that look for the owner were played three at a time, with a copy of the rig that names another member instead.
26 passed, though some lose their point that way. `buyers-who-retry-keep-a-group-overloaded` failed (37% of its best rate kept). It was short of cores and had no control, so it is only a lead.

## Leads

- That last script, alone, at a member, on both releases.
- Real power cuts in groups of five or more, with unsynced writes dropped and one old disk. The load does not reach that rule.
- Halts, `HALT` and `RESUME` beside readers at members were read, and not run. Nor were views of ten or more, where rounds of marks are apart.
- A member whose disk hangs at `answer_at = "committed"` may make each of its reads wait 200 ms for a ticket to expire.
- `MSETEX` and `RESTORE ABSTTL` probably share find 1, and an owner that forgets a script for 500 newer ones probably shows find 2 with no fault.
