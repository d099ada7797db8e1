# The promises, checked against the review's list

The review listed 143 promises of the brief and the documents at 20d61ca, with ids: B for the brief, L the layer, S the sidecar, C the cache, O operations and X security.
Its check runs 14 sidecars and 14 cache servers as processes, under load and faults, and judges what their clients recorded. It has judges for 114 of the promises.
Independent reviewers, who wrote none of the product, ran it unchanged. Every run is below. Each had a fresh seed and six cores, took about 6.5 minutes, and caught all of its own doctored histories.

| run | at the commit | seed | operations | faults | edits | held | not seen | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Record what was tried for the fleet at its peak (20d61ca) | 54387546 | 3,255,611 | 313 | 125 | 95 | 0 | 19 |
| 2 | Catch a false force or init once the two sides can talk | 783080350 | 3,661,265 | 315 | 134 | 109 | 0 | 5 |
| 3 | Keep the silent server of the queue's tests out of their fleet file | 775010265 | 3,460,505 | 316 | 124 | 109 | 0 | 5 |
| 4 | Find a slow path however patient congestion has made the servers | 818327116 | 3,251,273 | 295 | 138 | 110 | 1 | 3 |
| 5 | Record the on-sale and the planted mistakes among the attempts on W1 | 491776528 | 3,294,980 | 265 | 103 | 112 | 0 | 2 |
| 6 | Record a second review of the fixes to fences, stalls, relays and ports | 95840178 | 3,443,898 | 252 | 99 | 112 | 0 | 2 |
| 7 | Record the attempts to break the fixes for overload, late errors and large messages | 867257689 | 3,457,229 | 261 | 104 | 112 | 0 | 2 |

## What broke

| judge | promises | bug | run 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cold-keys` | B9 B10 B11 L12 L14 C1 C2 C3 | W1 | 16 | | | | | | |
| `survivor-has-it` | B11 C3 | W2 | 3 | | | | | | |
| `survivors-state-kept` | B11 L16 | W3, W4 | 4 | | | | | | |
| `stalls-mask-nothing` | B4 B5 L4 L5 L30 C5 | H2 | 7 | | | | | | |
| `hung-client-evicted` | B5 L30 S14 | H3 | 2 | | | | | | |
| `dead-path-masks-nothing` | B5 L5 L24 L30 | H4 | 2 | | | | | | |
| `indoubt-for-cause` | B9 C4 C13 | P3 | 3 | 2 | 1 | 1 | | | |
| `replays` | L18 S10 | the fix for W4 | | 3 | 5 | | 3 | 6 | 5 |

**P3 was still broken in runs 3 and 4.** They have its first fix, and the wait of 10 s was gone. But a server outside a group, which was paused while the group formed anew with a loss, still answered `INDOUBT` to some writes in the first 35 ms after it wakes.
By reading, and by the timing of its log, it wrote the batch into a connection whose close it had yet to read. No seat was sold twice.
Such a server now asks for the route before it writes, and the judge held in runs 5, 6 and 7, which had 11 cases between them.

**L18 no longer holds as it was listed.** It said that a founder is given no replays unless the origin is *nothing lost*. The fix for W4 replays whatever the origin, on purpose, and the documents now say so.
Only that clause of `replays` broke: replays were in order, and none was of a refused send. Run 4 happened not to meet it. Runs 5, 6 and 7 each failed, by this clause alone.

## The verdict on each promise, after the fixes

- **Broken:** L18, and S10 which shares its judge, by the change above.
- **Broken by P3 up to run 4, and held in runs 5, 6 and 7:** B9, C4 and C13.
- **Held in runs 2 to 7:** B1-B8, B10-B13; L1-L17, L19-L30, L33, L34, L37, L40; S1-S9, S11-S17, S19, S20, S22; C1-C3, C5-C12, C15-C26, C28, C29; O1, O2, O4-O10, O12, O14-O16, O21; X3-X7.
  O13 met no case in run 4, and held in the others.
- **Of those, judged only in part:** B6, B8, L6, L27, L28, S12, S13, S17, S19, S20, S22, C18, C22, C24, C26, C28, C29, O1, O4, O6, O13, O15, O16, O21 and X3.
- **Held only as W7's fix narrows them:** L33 and O8. A group with no survivor, or with a note gone, now waits for `force`. Runs 3 and 4 had 38 such waits, and each group served within 3.1 s of the order. Runs 5, 6 and 7 had 47, with the same longest time.
- **Not checked here:** B14; L31, L32, L35, L36, L38, L39; S18, S21; C14, C27; O3, O11, O17-O20, O22-O25; X1, X2, X8-X13.

## Later runs

These were made as the remainders of the bugs were being fixed, in the same way and by a reviewer who wrote none of the fixes. Each judges the same 114 promises.
A promise that a row does not name held in that run, with the limits that are listed above.

| run | at the commit | seed | operations | faults | edits | held | not seen | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | Record that the scenarios hold with all the fixes (78766f6) | 789806432 | 3,409,234 | 313 | 141 | 111 | O13 | L18 and S10: `replays`, 4 times, all at *may have lost* |
| 9 | Play slow steps together, and two suspicions about links | 479181488 | 3,308,675 | 289 | 121 | 112 | none | L18 and S10: the same clause, twice |
| 10 | Record the review's suspicions about the cache, and show that a slow owner keeps its keys | 487161488 | 3,357,994 | 267 | 114 | 112 | none | L18 and S10: the same clause, twice |
| 11 | Record two more runs that the review of the links made | 4372070 | 3,584,644 | 298 | 138 | 111 | none | L18 and S10: the same clause, 3 times. C20: `busy-only-in-overload`, 44 times |
| 12 | Show that the learner with the most chunks may be the wrong founder, and script a request that outlasts its epoch (4e1581d) | 1065579327 | 3,464,526 | 270 | 127 | 112 | none | L18 and S10: `replays`, twice, both at *may have lost* |
| 13 | Record the checks of the merged changes, and a seed that recovers late (273bfce) | 1027369766 | 3,524,207 | 303 | 133 | 111 | O13 | L18 and S10: `replays`, 3 times, all at *may have lost* |
| 14 | the same | 412555228 | 3,821,953 | 296 | 116 | 112 | none | L18 and S10: `replays`, 5 times, all at *may have lost* |

**Run 12 was on a release build with all of these fixes.** It failed by the known clause of `replays` alone: two founders were given 131 and 120 replays at *may have lost*, as the fix for W4 intends.
It caught all 125 of its doctored histories. C20 held in it, but that does not undo what run 11 showed.

**Runs 13 and 14 were on a release build of 273bfce, and both failed,** by that clause alone. The check printed all eight cases. Each was a founder that was given 23 to 124 replays in an epoch that says *may have lost*.
No replay was out of order or of a refused send, and `events` and `committed-not-lost`, the other judges of S10 and L18, held. They caught all 126 and 125 of their doctored histories. C20 held in both.
The promises that the check holds in part or not at all are in [the audit of the list](2027-01-05-the-promises-then-and-now.md).

**C20 no longer holds as it was listed.** Since the fix for H5, a server in an overloaded fleet can answer `BUSY` on a connection with little unanswered, for a group that it is not in.
[The project's own check showed that](2027-01-05-judges-and-chance.md#busy-on-a-modest-connection), and run 11 was the first of these to meet it.
Its scene `overload` put all 14 cache servers on one processor with 12 busy loops for 4.5 s. After 3 s one server logged that the fleet was overloaded, and no other did. The six cases that the check printed were all at that server, for a group that it was not in.
That is what [the manual](../docs/cache-clients.md#overload) now describes, and a cost of [that fix](bugs/2027-01-05-h5-fleet-never-recovers.md). No answer was wrong, and every group was serving as soon as the load had ended.

## W1's reproduction, at length

It restarts one cache server of five beside a pause of 100 ms, and then tries to buy every sold seat again. Before the fix, 8 of 76 restarts sold a seat twice at `committed`.

| `answer_at` | restarts | sales | restarts after which a seat was sold twice |
| --- | --- | --- | --- |
| `committed` | 315 | 2,341,800 | 0 |
| `stable`, the new default | 328 | 1,372,500 | 0 |

These were 14 runs on two cores each, on three builds that had the fix. The script was not run on the old code on those cores.

## Promises that the list lacks

These come from a second reading of the README and of the documents on the promises, the sidecar, the cache, operations, configuration and security. No judge of this check holds them.

- Servers need not agree on `group_budget_mib`, so a rolling restart can change it (H14). Servers of different clusters refuse each other.
- A second SIGTERM ends a server at once (P14). After `LEAVE`, sends in flight can still become stable.
- An `ACK` takes effect at once, even behind a `READ` that waits (H6). `JOIN` waits a few seconds at most for a member that is leaving.
- A reload reads the client token again, and clients that have authenticated stay in (S5). The Unix socket has mode 0660.
- Each connection reads a channel's events at its own pace, from the oldest that is kept (W15).
- A cache runs pipelined commands for different keys side by side (P5), and answers `PING` and `INFO` at once while it loads.
- After `remove`, a group's keys can be given to a new group (H9).
- A joiner spills at most 1 GiB for each group.
- The list has nothing from the documentation of the Rust API.

The project's own outside check, and its runs, are in [another entry](2027-01-05-mending-the-outside-check.md).
