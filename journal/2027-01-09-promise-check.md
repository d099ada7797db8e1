# The promise check, at 3062fde8

A model tester who wrote none of the code ran these, on four cores beside its other runs. `2027-01-09-promise-check.patch` has its changes to the check: the two stricter rules, and the flags `-durable` and `-old`.
The check judges 114 ids. The rest of the list was judged only as far as storm and the probes go. Scale (B14), security beyond the doors, and the deploy files were not.

| run | what | verdict |
|---|---|---|
| check, seed 1001, `-pace 40` (half the usual load) | in memory; 2,383,902 operations, 170 faults | **114 held, 0 not seen, 0 broken.** 152 of 152 doctored histories caught |
| check, seed 1002, `-pace 80 -durable -old OLD -s 300` | durable, half of the starts on 0.2.0; 926,432 operations | **Failed: 100 held, 3 not seen, 11 broken**, and its self-test missed one history (`catches-up-first`). `one-primary` 22 times: it does not know of resuming after a crash (D11). I found two of them in the logs, both `Resumed`, and did not look at the rest. `halted-until-resumed` once: it expects a restart of all to lose data. No other judge objected |
| storm c1, 101 | durable cache, pipelines; 22 scenes | clean |
| storm m1, 102 | cache, mixed with 0.2.0; 19 | clean |
| storm p1, 103 | sidecars, mixed with 0.2.0; 13 | clean |
| storm l1, 104 | real losses, force, refill; 15 | clean |
| storm s1, 105 | total order and clients | did not run: I left out `-python` |
| storm s2, 105 | the same, with Python; 23 | clean |
| storm o1, 106 | every reply against Redis; 28 | clean |
| storm p2, 107 | sidecars; 14 | clean |
| storm u1, 108 | mixed, no format named | **failed, by my mistake**: a group began on three new servers, so in format 7, and 0.2.0 then refused its files, as the manual says |
| storm u2, 108 | the same from `format = 6`, with the scene that raises it | clean |
| cache-probes | 35 cases | 34 held. L21 expected `LOADING`, which is now `CLUSTERDOWN`. With that mended, 35 held |
| sidecar-probes | 33 cases | 31 held. Two are T4, the known P34 |
| scripts of W25 (both), W48, W49 | once each | none shows |
| `harness/slow-fuzz`, 14 runs | cache, round trips of 5 to 480 ms; stops, kills, pauses, moves, mixed builds | nothing lost, doubled, stale or out of order. Needless errors: P36 |
| `harness/owners-fuzz`, 6 runs of 80 s | Rust `Owners` in separate processes; 1 to 5 servers, both stages; leave, drop, shutdown, kill, pause | clean |

In those runs `saved.go` exempted a view of one, which a model reviewer found too lenient. The patch now has no exemption, and another model has checked it.

**At 93de34f8**, at the full load on six cores, seed 695173078 had 3,310,698 operations and 186 faults: 113 held, O13 was not seen, and none was broken. It caught 154 of 154 doctored histories.

At 0dbc9934, 22 of the reviewers' 24 older cases passed. The group of 128 had only two free cores and failed, and passed on six at 93de34f8. `stale-address-evicts` [could not be played](2027-01-09-review-of-changed-tests-3.md#as-strict).
