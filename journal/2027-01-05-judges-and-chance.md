# Judges that failed by chance, and judges that were too loose

These changes to [`check/`](../check/README.md) follow [the earlier ones](2027-01-05-mending-the-outside-check.md). Their author wrote none of the product. No bout's limit, timing, load or seed was changed.

## `slow-links` measured the machine

**The cause, for seed 1660528759.** Its record was kept, and shows that the failure was the machine's.

- Both ends relayed the link 0.4 s into the fault, and stayed off it until it was mended. For 4 s the slowest send took 139 ms.
- Then every member's sends took 500 to 1,000 ms, also at the two servers with no slow link, and still did after the link was mended.
- **At the same moment another fleet, `quiet-large`, went from a median of 50 ms to 350 to 640 ms.** It had no fault in force, and shares nothing with the first but two cores.

The review found the same on purpose: 42 of 86 cases broke on saturated cores, and 0 of 97 otherwise. The records of the older failures are gone, so their causes stay unproved.

**The replacement** takes the same measure: nine in ten of the fifth second's sends are stable in less than the slow link's round trip. A miss is left out only if both of these hold.

- The kernel showed starvation while those late sends were still in time. The thresholds are those of `paths-evict-nobody`, but starvation at another moment of the bout excuses nothing. Nor is a send excused that never became stable.
- Both ends of every slow link had logged a relay within 4 s, and logged no return to the direct path before it was mended.

So it still fails, however starved the machine, for both faults that the servers have really had: a link that was noticed only after 4.5 s, and one that was never relayed after congestion (P16).
Cases that are left out are counted, and a full run fails if they are over a tenth. **What it no longer sees** is a fault that delays sends behind a relay, in a case that is also starved. Any case that is not starved still shows that.

## A refusal with no `minority` before it

Row 5 of the review's list from this journal (seed 1948673093) **is the judge's, and no bug.** These steps show it with three real sidecars and no race.

1. `c` is killed. The view of `a` and `b` is written to the connection on which `a`'s client waits for events, and the client does not read it yet.
2. `b` is killed. On a second connection, `a` answers a `SEND` with `REFUSED minority`, which is true.
3. The client reads the view. If `a` lives, the next event is `minority`. If `a` has been killed, the connection is closed.

No server can order two connections, or speak once it is dead. In the library there is one queue, and news of a minority goes to its head.
`refusals` already allowed for exactly this. The auditor's `refused-for-cause` failed on the same seed and did not, so the check could still fail by chance. Its findings now pass through the same function, `died_untold`.

## `BUSY` on a modest connection

Four runs broke `known-errors`, because a cache server answered `BUSY` on a connection with almost nothing unanswered. Each time it had logged an overload, and was not in the group's view.

| seed | the server |
| --- | --- |
| 2027622878 | was off the roster, and the bout `stall` had let it run for 2 ms at a time for seconds |
| 970582353, 2008434409 | was stalled so, was on the roster, and had been evicted |
| 4162464220 | was off the roster and not stalled, but its two cores were saturated. Its answers had been taking up to 0.9 s |

**That is the product's doing.** The fix for H5 sheds such requests on purpose. It is a cost of that fix against C20, which said that such a connection is never refused. No answer was wrong, and the judge predates the fix.

The judge now accepts such a `BUSY` only if both of these hold, and **is looser than it was by exactly that**. Two narrower changes, which asked for the driver's stall, each failed on the next runs.

- The server is off the roster, or in this bout it was ended or logged that it had lost its place.
- By the clients' own record, most requests at that server in the 2 s before waited 40 ms or more. Those are the manual's figures. In the records that were kept, at least 81% had.

**The servers were then fixed for the stalled case** ("Refuse nothing at a server that is stalled while its fleet is well"). Runs 16 to 18 have that fix, each played `stall`, and none had such a `BUSY`.
The judge would still accept one there, so only the cache's own test holds that fix. It would also fail a `BUSY` that the manual now allows, in the ten seconds after waits have fallen under 40 ms. No run has met that.

## A connection that was found broken late

Seed 2726723769 broke `connections-last` once, and **the judge was wrong**. A server took 3 s to stop. 12 ms after its exit was seen, and 1 ms after its restart, a client wrote one more request to the old connection, and found it closed.
The judge allowed a second for noticing, but counted it from when the driver began to wait for the exit. It now also accepts the loss of a connection that was in use before its server was ended, since none can outlive that.

## A retired server's note that names the dead

Seed 970582353 also broke the probe `forms-anew`, in `file_names_the_dead`. An earlier bout had killed a retired server just after a move, so its note kept a roster from the middle of that move. This bout then chose a server of that roster as its dead one.
Once the file was corrected, the driver would only give a `force` that named nobody. `status` printed `force --gone s01`, as the manual's row for `old_note` says that it must. **So the bout was wrong.** It could not arise while a restarted roster formed anew without `force`.

The driver now reads the retired servers' notes, and names the dead server only if one of them does. Otherwise the bout is as it was.
One blemish is the product's: after the correction, `status` no longer said whose note was the reason for naming `s01`.

## Two copies of a test could pick the same ports

`free_ports` began at a random port and only probed, so two processes could be given the same ports before either listened. Each process now claims blocks of 64 by holding one UDP port in each, until it ends.
`dev` uses the same function, and so holds a few UDP ports on the loopback address. The test is `processes_that_have_yet_to_listen_are_never_given_the_same_port`.
An independent reviewer made the claims let go of their UDP ports, and the test then failed in all of 100 runs.

## Tests that changed

| what | before | now | what holds it |
| --- | --- | --- | --- |
| `slow-links` | Failed on a starved machine | As above | Ten doctored cases in `test_doctored_paths.py` that must still fail |
| The audit's `refused-for-cause` | Failed on the race above | Has the allowance of `refusals` | The seven doctored cases of `refusals`, which now test both |
| `known-errors` | `BUSY` only on a connection that overloads its server | Also as above | Six doctored cases that must still fail |
| `connections-last` | Failed if a client was late to notice the end of a slow stop | As above | A doctored case in which a later connection is lost |
| `file_names_the_dead` | After the correction, `force` could name nobody | It names the dead server if a retired server's note does | |
| `notes-are-written` | Passed a stale note of a larger roster | Stricter: the note is intact, and of exactly the new roster | `test_disks.py` |
| `allow_for_the_order` | Believed `status` that an application had yet to join | Stricter: only if the driver's client at that server had had no answer to `JOIN` when `status` was asked | The runs below. The driver's part has no doctored case |
| `may_need_force` | Gave `force` after several crashes and a lost note, unless `status` said that nothing was lost | Stricter: gives none if half of the last view lives on, the rest were killed within 1 ms, and no fault but kills and slow clients came in the bout | `test_losses.py` |

`may_need_force` still believes `status` after a cut, a pause or slower kills. A survivor may then have accepted a successor, in which case the group must wait, and nothing outside the servers shows whether it has.
The last view is the one that `status --json` reports.

## The independent review

A reviewer who wrote none of these changes read each against what it replaced.

| what | verdict |
| --- | --- |
| `slow-links` | **Looser, and justified.** The measure is the same. It excuses only a case in which the kernel showed starvation and both ends had relayed, where the old verdict said nothing about the link. The short form has no limit on how many it leaves out, so only a full run is as strict |
| `refused-for-cause` | The old judge was wrong. The allowance is the one that `refusals` already had, and needs a kill that the driver made |
| `known-errors` | **It was looser than the product needs, and is now tighter.** A server that is stalled in a healthy fleet no longer refuses, but the judge let it, since its own clients always wait. If the driver was stalling it, the other servers' clients must now mostly have waited 8 ms too. In 19 stalls their medians were 1.3 to 4 ms, and nothing was refused. The rest is the real cost of H5, which [its entry](bugs/2027-01-05-h5-fleet-never-recovers.md) and [the manual](../docs/cache-clients.md#overload) both record |
| `connections-last` | As strict. A cache's clients are never restarted, so no connection's name is used twice, and none that was open before a kill can outlive it |
| `file_names_the_dead` | As strict. It names the dead server only if a note on disk does, which the driver reads for itself |
| The three that were tightened | Each is stricter: it adds a condition to an excuse, or demands the exact roster |

`test_a_stalled_server_may_refuse_only_if_the_other_servers_are_slow_too` holds the new condition, and `check/run short` held with it twice (seeds 2522704309 and 2515896644). The build from before that fix refused 89 requests in one of 13 stalls, but the cores were saturated then, so the new judge accepts those too.

`known-errors` may still be too strict in one way, which no run has shown. An overloaded server now goes on refusing until round trips are under 10 ms, and the judge asks for waits of 40 ms.
A second reviewer agrees, by reading, that a correct cache can fail it so, but found no likely way on a machine with cores to spare. The server must first be overloaded, which takes two seconds in which five of its last eight round trips to servers outside its groups are too long.
The short form deals `slow_link` and `overload` only to a cache fleet that has no such servers, `stall` hits one server, which then refuses nothing, and a pause gives one slow round trip for each connection. The judge was left as it is.

The reviewer also played `slow_link` 63 times in four fleets at once. It broke once, in `patient`, which is never dealt that bout: with `evict_after_ms` at 10 s a ping is overdue only after 500 ms, so a path of 400 ms is rightly left alone.

## Runs of the short form

Each is `check/run short` on a fresh seed and two cores of its own, with the audit and the changes above, except those that its own failure or a later one led to. Other work kept the machine's load between 80 and 190 on 32 cores.

| run | at the commit | seed | verdict |
| --- | --- | --- | --- |
| 1 | Record that the scenarios hold with all the fixes | 2268460206 | held, with one slow link left out |
| 2 | the same | 2027622878 | **failed**: `known-errors`, [as above](#busy-on-a-modest-connection). One slow link was left out. Judged again with the change, the record holds |
| 3 | the same | 2515809489 | held |
| 4 | Stop searching a log's early entries again for each one that arrives | 38790212 | held |
| 5 | the same | 970582353 | **failed**: `known-errors` at an evicted server, and [`forms-anew`](#a-retired-servers-note-that-names-the-dead) |
| 6 | the same | 2008434409 | **failed**: `known-errors` at an evicted server. Judged again with the change, this record and that of run 5 pass that judge |
| 7 | Evict the hung and the blocked beside servers that stall, and spare thin paths | 498315469 | held |
| 8 | the same | 2726723769 | **failed**: [`connections-last`](#a-connection-that-was-found-broken-late). Judged again with the change, the record holds |
| 9 | the same | 4162464220 | **failed**: `known-errors` on saturated cores. Judged again with the change, the record holds |
| 10 | Free what a fetched chunk proves to be stable, and keep a cut within the budget | 2464244543 | held, with one slow link left out |
| 11 | the same | 162724441 | held |
| 12 | the same | 3038326519 | held, with one slow link left out |
| 13 | Free a closed view's chunks that the next view proves to be stable | 1954333189 | held |
| 14 | the same | 2395499632 | held, with one eviction at a slow link left out by `paths-evict-nobody` |
| 15 | the same | 4190528863 | held, with one slow link left out |
| 16 | Judge whether a server hardly runs by each group's own timeout, and trace three old failures | 3262391992 | held |
| 17 | the same | 4079195465 | held |
| 18 | the same | 4134008598 | held |

So 13 of 18 held, and the last nine in a row, on three builds. Of 81 cases of `slow-links`, none failed, and five were left out that the old judge would have failed.
The full form was not run. It needs about 18 cores for 30 minutes.

An independent reviewer then made three more runs, side by side on two cores each, with a release build and the judges as that review left them. The machine's load was 60 to 95.

| run | at the commit | seed | verdict |
| --- | --- | --- | --- |
| 19 | Record two more runs that the review of the links made | 2889235824 | held |
| 20 | the same | 448315343 | held, with one case of `flushes-only-delay` left out for another eviction |
| 21 | the same | 1499549189 | held |

With the two runs of the review, the last 14 that are recorded here have held, though not all on one build. The servers' logs of these three were searched every 8 s as they ran, and none said that its fleet was overloaded.
