# An independent test of durable groups, the new cache and the waves

A tester (a model) that wrote none of the code judged optimised builds by their documents, on six cores. No run lost an answered write in silence, or sold a seat twice.
[The patch beside this](2027-01-08-independent-test-2.patch) has its scripts, which are evidence and not fit to merge.

## What is promised, and what tested it

| promise | by | verdict |
| --- | --- | --- |
| A durable group loses no answered write to any crash or power cut, and comes back with no operator, at both settings of `answer_at` | storm, lives | held |
| That is so beside one empty, old or damaged disk | storm, lives | **broken** for a damaged one, and cured |
| A full, slow or failing disk costs only its member's place. With too many full, writes are refused, reads go on, and room ends it | storm, directed | held |
| `durable`, `answer_at` and the roster change under load with nothing lost | storm, lives | held |
| Loss is never quiet | lives | held |
| Commands, scripts and transactions are linearizable and atomic, happen once, and keep a connection's order. So do decisions that span messages (tried up to 6 MiB) | storm | held |
| A read is never stale, and `WATCH` holds across owners | storm | held |
| Every error but `INDOUBT` had no effect | storm, directed | held under faults, but **false for a script that fails half way** |
| A member that returns quickly has the right state and log | storm | held. The runs do not show which returns took no snapshot |
| A subscriber gets each message once and in order, or is disconnected. A tracking client is told of each change | storm, and 20 cases beside Redis | held |
| A key expires on time | directed | **broken** on full disks, and cured |
| A backup has every write that was confirmed before it. A restore gives the same keys, and can be run again | storm, directed | held |
| A greedy request is refused before anybody is evicted | 34 requests | held, in 0.1 s at most |
| The keeper ignores signals, holds no file, and ends with its parent | directed | held |

Not tested: Sentinel and the owner's health check, durable groups of sidecars (so with many senders), durable groups with TLS, views of over 12 members in a durable group, wrong clocks, and every promise of speed.

## Finds

| find | state |
| --- | --- |
| One disk of three loses both its note and its log. The group waited for ever, and the `force` that `status` printed halted it. Emptying that disk brought it back whole | Cured by a4eb6df5, and tried again |
| `resumed`, in the outside check, was weaker than the judge that it replaces | Cured by a4eb6df5: see below |
| With every disk full, a key was served 3.5 s after its deadline, and no document had `MISCONF` | Cured by e6b4700a, and tried again |
| With every disk full, `status` says `degraded` and exits with 0, though every write is refused | Cured: at 7801b725 it says `failing`, and exits with 3 |
| A script that writes and then fails answers `ERR` and keeps its writes, as in Redis. The cache's fourth promise says otherwise | Open at 7801b725 |
| The keeper holds the program's file after its server has been reaped, so copying over it gets "Text file busy": for 1 ms after SIGTERM, and 42 ms after SIGKILL with 300 MB | Open |
| A member that was evicted for a hung disk stayed out for 7 to 20 s after the disk was well, through a power cut too. Requests at a restarted one get `LOADING` meanwhile | Open. The cause was not traced, and no limit is promised |
| Eight clients that repeat a script which runs out of time delay another's `SET` by up to 2.5 s. Nobody is evicted | Open. No limit is promised |

## The judge of one primary

The shared check counts a successor's majority by names. `resumed` also counts a renamed member that had a place on its disk at every start.
At first it accepted a bare majority of those, and its own honest record had two of three resuming, which promise 5 forbids and the old judge rejected.
Since a4eb6df5 it demands enough to meet every majority in two. By reading, **that is as strict, but for the renaming that promise 4 now allows**.
It still takes any saved file or checkpoint for a place, without asking which view that is of, and takes a member whose client still runs for a voter.

## The method

**storm** gives each cache server its own network and ext4 image, and adds up to 3 ms to each sync. A power cut pulls the cable and drops what was not synced, but for random sectors of the log.
Every write appends its id to a list, so the final lists are the order of all writes, and each recorded reply is held against them. After each scene every group must sell within 5 s, and be whole in 30.
**lives** plays short random histories of kills, stops, pauses, wipes, old disks, moves and switches of `durable`. A counter may fall only after a halt.

## Every run

e909fbe3 and 13db84f2 are before the waves. 2eeaf2b5 is the waves just before they landed.

| commit | run | scenes | answers | verdict |
| --- | --- | --- | --- | --- |
| e909fbe3 | the shared promise check, seed 280214243, with light tests beside it | 176 faults | 3,085,041 | 114 held, 0 broken |
| e909fbe3 | storm, seeds 1 and 2 | 48 | 368,513 | clean |
| e909fbe3 | storm, seed 3 | 11 | 134,133 | **stuck**, by the damaged disk |
| e909fbe3 | storm, seed 5: mostly bad disks, with the notes spared | 43 | 205,446 | clean |
| e909fbe3 | storm, seed 7: 30 MiB of state, many large writes, syncs of up to 15 ms | 25 | 51,932 | clean |
| e909fbe3 | lives | 57 | | clean. Four that had turned `durable` off needed `force`, and halted |
| e909fbe3 | directed: the keeper, tracking, a raised memory limit, full disks, restore, a damaged disk | | | the finds above |
| 13db84f2 | storm, seeds 8 and 9 | 24 | 188,156 | **failed, by the test's mistake**: it expected a server to start on a failing disk, which the manual rules out. It now allows that one exit. Their records were clean |
| 13db84f2 | storm, seed 8 after that: disks that stay bad | 41 | 248,754 | clean |
| 13db84f2 | storm, seed 11: takeovers at committed | 38 | 120,847 | clean |
| 13db84f2 | storm with every sync skipped, as a control | 1 | | fails, as it must. So its cuts drop data. No control tries its other judges |
| 2eeaf2b5 | storm, seed 3 | 51 | 437,589 | clean |
| 2eeaf2b5 | storm, seed 9: a group of 12 | 65 | 142,577 | clean |
| 2eeaf2b5 | storm, seed 13: a budget of 1 MiB | 40 | 152,169 | clean |
| 2eeaf2b5 | lives | 53 | | clean. Four needed `force`, as above |
| 2eeaf2b5 | directed: a damaged disk, failing and greedy scripts, a restore that is cut short three times | | | the finds above |
| 7801b725 | directed: full disks | | | both cures work |
| 7801b725 | the shared promise check, seed 221015944 | 196 faults | 3,672,514 | 113 held, O13 not seen, 0 broken |
| 7801b725 | storm, seed 14 | 10 | | clean |

## On 200f0c4c, by an author of the code

The tester's last build was 7801b725, so these runs are not independent.

| run | result |
| --- | --- |
| the shared promise check, seed 37749967 | 108 of 114, from one `one-primary` break in a view of two that resumed |
| the shared cases A, B and E | pass |
| `judge works`, and `fleet-idle` | hold; 0.64 cores |
| `hot-impatient` | **73 ms against 60**, with `vcpu_wait_s` 246 |
| fresh seeds | 25,000 durable and 30,000 plain, clean |
| planted mistakes, 6,000 seeds each | 89 ran, and **16, 133, 137, 139 and 155 were missed** |
| CI | passed here, and **failed once elsewhere**, in `reload_fails_while_most_of_the_old_roster_has_notes_from_before_the_move` |
