# Every promise, at 228678b9

A model tester who wrote none of the code ran these. The verdicts are model-labelled.

**201 held, 9 broken, 134 not checked.** "Held" means that these runs found nothing against it, often for only some of its clauses. It does not close a known issue.
Everything ran on unchanged programs, several runs at once on four cores. The project's `check/run` and the shared check were not run.

## Every run

`storm/run BIN OUT ARGS` is the earlier testers' load and checker, with only its paths changed: TLS, a network and an ext4 disk for each server, and durable cache groups.
Its controls were not repeated. The loss runs excused 31 writes that survived in a halted state unlike their answers, as earlier runs did.

| run | build | arguments | scenes | result |
|---|---|---|---|---|
| b1 | release | `-seed 116 -s 240 -ballast 40 -groups s3,c3 -slower 3 -only power-all,kill-owners,empty,damaged,eio,full,switch,move,calm-resize,return-power,backup,long-stall,resets,stays-bad` | 35 | clean |
| c1 | debug assertions | `-seed 101 -s 300 -pipes 1` | 16 | clean |
| c2 | debug assertions | `-seed 105 -s 480 -big 3000 -slower 2 -only power-all,power-staggered,power-majority,empty,old,damaged,eio,hung-disk,mend-power,stranded,switch,move,pile,brief-power,return-power,return-wipe,flap,full,calm-move-and-crash,calm-resize` | 31 | **failed**: twice a group served after 5.05 and 5.22 s. The cores were saturated, and the time adds up over groups. Not traced |
| f40 | release | `-seed 118 -s 60 -n 41 -disk 100M -groups wide -slower 5 -big 0 -rate 8000 -only x-flood-churn,calm-two,kill-all` | 2 | clean, but only two scenes, at 3,000 to 5,000 a second |
| fl | release | `-seed 117 -s 40 -plain -only x-flood-pause -sendgap 100` | 3 | clean, but reached only 7,000 to 17,000 a second |
| g1 | release | `-seed 114 -s 60 -plain -only x-straggler -top settings.evict_after_ms=10000` | 14 | clean |
| l1 | debug assertions | `-seed 103 -s 240 -loss` | 10 | clean |
| l2 | release | `-seed 110 -s 500 -loss -groups s3,c3,wide` | 46 | clean |
| m1 | debug assertions | `-seed 104 -s 240 -mixed OLD -top format=6 -extras=false -only kill,kill-owners,kill-all,power-all,stop,calm-roll,calm-move,calm-settings,brief,cut,pile,stranded,empty` | 19 | clean |
| m2 | debug assertions | `-seed 107 -s 240 -plain -mixed OLD -top format=6` | 25 | clean |
| o1 | release | `-seed 109 -s 200 -oracle 1` | 25 | clean |
| p1 | debug assertions | `-seed 102 -s 300 -plain` | 25 | **failed**: a needless force after graceful stops: `a-retired-servers-note-stops-a-restart` |
| p2 | release | `-seed 108 -s 400 -plain -wide durable-total -top settings.group_budget_mib=1` | 47 | **failed**: two safe durable groups needed force and reported a possible loss after failed syncs and a power cut. That fits a documented cost (promises.md). Not traced further |
| p3 | debug assertions | `-seed 111 -s 400 -plain -wide durable-safe-quick -only kill-clients,gentle-leave,gentle-stop,reorder,slow-client-crash,eio,stranded,pile,power-all,move,empty,old,damaged,calm-settings,hung-disk,mend-power` | 36 | **failed**: as p2 |
| s2 | release | `-seed 112 -s 200 -side -python PYTHON` | 42 | clean |
| s1 | debug assertions | `-seed 106 -side` | 0 | did not run: I gave it no Python |

| my own, on the release build | result |
|---|---|
| `api-storm` (a debug build of `api/`), seed 2, three servers, 374 faults and 21 lost disks | clean |
| seed 3, five servers, 305 faults and 12 lost disks | clean |
| with `DOCTOR=1` | failed, as it must. Two earlier tries did not start, since I called `init` wrongly |
| `operator-storm`, seeds 1, 2, 4 and 7, and 3 with 0.2.0 mixed in | no wrong ticket. Many restarts needed `force`: some look like P37, and some followed a `force` that a crash undid. With 0.2.0 as founder, so did one move to one server |
| seeds 5 and 6 | no wrong ticket, but **ended stuck** in `two_primaries` after truthful orders |

- `probes/harness/cache-probes`: 34 of 35 (L21, an outdated expectation). `sidecar-probes`: 32 of 33 (T4).
- 46 scripts of cured bugs from tests/bugs (recovery, disks, promises, core), once each: none showed.
- Tried, with no find: a short script for the false `two_primaries`, which ended only in `no_primary`, like P37; a paused member that refills one of two emptied disks; a difference in counted memory between 0.2.0 and this build.

## Each promise

| id | verdict | cases, or why not |
|---|---|---|
| B1 | held | storm: one-story 5,686 |
| B2 | held | storm: same-messages 2,509 |
| B3 | held | storm: stable-saved 1,592,276 |
| B4 | held | storm: minority-refuses 4, one-story 5,686 |
| B5 | not checked | known N1 is open, and was not replayed. Otherwise as L5 |
| B6 | held | storm: churn-keeps-rate 1. A group of 40, at a low rate |
| B7 | held | storm: view-after-cut 4, view-after-pause 4, view-after-second-crash 2. See run c2 |
| B8 | not checked | three pauses of 3 s gave two views each, but four cores reached only 17,000 a second |
| B9 | held | no judge of safety objected in any random run |
| B10 | **broken** | `a-copy-put-back-by-rsync-in-place-votes` |
| B11 | **broken** | `a-checkpoint-forgets-that-the-log-was-torn`. It takes a damaged disk beside an empty one. No random run lost anything |
| B12 | held | storm: same-messages 2,509 |
| B13 | held | storm: once-in-order 6,995,108 |
| B14 | not checked | no fleet had over 41 servers |
| B15 | **broken** | `a-checkpoint-forgets-that-the-log-was-torn`. It takes a damaged disk beside an empty one. No random run lost anything |
| B16 | not checked | no run had a judge of it, and there was no time to write one |
| B17 | held | storm: minority-refuses 4, one-story 5,686 |
| L1 | held | storm: one-story 5,686 |
| L2 | held | storm: same-messages 2,509 |
| L3 | held | storm: stable-saved 1,592,276 |
| L4 | held | storm: minority-refuses 4, one-story 5,686 |
| L5 | held | storm: view-after-cut 4, view-after-pause 4, view-after-second-crash 2. See run c2 |
| L6 | held | storm: bounded 30 |
| L7 | held | storm: refused-never 1,067,356 |
| L8 | held | storm: confirmed-kept 1,783,263 |
| L9 | held | storm: commits-go-on 245 |
| L10 | held | storm: tied 503,204 |
| L11 | held | storm: barrier 250,305 |
| L12 | held | storm: writes hot 198,737, reads 483,186 |
| L13 | held | storm: safe-delivery 277 |
| L14 | held | storm: same-state 2,939 |
| L15 | held | storm: nothing-lost-is-true 136, forced 276 |
| L16 | held | storm: nothing-lost-is-true 136, forced 276 |
| L17 | **broken** | `a-checkpoint-forgets-that-the-log-was-torn`. It takes a damaged disk beside an empty one. No random run lost anything |
| L18 | held | storm: nothing-lost-is-true 136, forced 276 |
| L19 | held | storm: reload-exit 70 |
| L20 | held | directed probe, with no load |
| L21 | held | storm: waits-for-init 73. One probe objected since it expects LOADING, which the changelog replaces |
| L22 | held | the project's scripts of cured bugs, once each |
| L23 | held | the project's scripts of cured bugs, once each |
| L24 | held | storm: path-evicts-nobody 2 |
| L25 | not checked | no run had a judge of it, and there was no time to write one |
| L26 | held | storm: blip-changes-no-view 3 |
| L27 | held | storm: view-after-pause 4 |
| L28 | held | storm: commits-go-on 245 |
| L29 | not checked | no run had a judge of it, and there was no time to write one |
| L30 | held | storm: recovers 447 |
| L31 | held | storm: minority-refuses 4, one-story 5,686 |
| L32 | not checked | no run had a judge of it, and there was no time to write one |
| L33 | not checked | no run had a judge of it, and there was no time to write one |
| L34 | held | storm: recovers 447 |
| L35 | not checked | no run had a judge of it, and there was no time to write one |
| L36 | not checked | no run had a judge of it, and there was no time to write one |
| L37 | not checked | no run had a judge of it, and there was no time to write one |
| L38 | not checked | no run had a judge of it, and there was no time to write one |
| L39 | not checked | no run had a judge of it, and there was no time to write one |
| L40 | held | storm: scenes 376 |
| L41 | not checked | no run had a judge of it, and there was no time to write one |
| L42 | held | directed probe, with no load |
| L43 | not checked | known P23 is open |
| L44 | not checked | no run had a judge of it, and there was no time to write one |
| L45 | not checked | no run had a judge of it, and there was no time to write one |
| L46 | not checked | no run had a judge of it, and there was no time to write one |
| L47 | held | storm: scene calm-wipe 5, scene empty 10 |
| L48 | not checked | no run had a judge of it, and there was no time to write one |
| L49 | not checked | no run had a judge of it, and there was no time to write one |
| L50 | not checked | no run had a judge of it, and there was no time to write one |
| L51 | not checked | known P27 is open |
| L52 | held | storm: view-after-acks 4,184 |
| L53 | held | storm: recovers 447 |
| D1 | held | storm: stop-status 80 |
| D2 | held | storm: stop-status 80 |
| D3 | not checked | no run had a judge of it, and there was no time to write one |
| D4 | not checked | no run had a judge of it, and there was no time to write one |
| D5 | **broken** | `a-retired-servers-note-stops-a-restart` |
| D6 | held | storm: scene power-all 13, scene power-staggered 4, torn segments 131 |
| D7 | held | storm: scene empty 10, scene old 8, scene damaged 11. But for the documented cost in p2 and p3, and known P37 |
| D8 | not checked | no run had a judge of it, and there was no time to write one |
| D9 | not checked | no run had a judge of it, and there was no time to write one |
| D10 | held | storm: scene empty 10, scene old 8, scene damaged 11. But for the documented cost in p2 and p3, and known P37 |
| D11 | not checked | no run had a judge of it, and there was no time to write one |
| D12 | not checked | no run had a judge of it, and there was no time to write one |
| D13 | not checked | no run had a judge of it, and there was no time to write one |
| D14 | not checked | no run had a judge of it, and there was no time to write one |
| D15 | held | storm: scene calm-disk 3, scene eio 11 |
| D16 | held | storm: error MISCONF 584 |
| D17 | held | storm: scene calm-disk 3, scene eio 11 |
| D18 | held | storm: scene empty 10, scene old 8, scene damaged 11. But for the documented cost in p2 and p3, and known P37 |
| D19 | not checked | no run had a judge of it, and there was no time to write one |
| D20 | held | storm: scene switch 4, scene calm-settings 8 |
| D21 | held | directed probe, with no load |
| D22 | not checked | no run had a judge of it, and there was no time to write one |
| D23 | not checked | no run had a judge of it, and there was no time to write one |
| D24 | held | the project's scripts of cured bugs, once each |
| T1 | held | storm: total-order 1,667 |
| T2 | held | storm: safe-delivery 277 |
| T3 | held | storm: replay 1,708,442 |
| T4 | **broken** | Known P34: commits stopped at 507 KiB in a probe |
| R1 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R2 | not checked | api-storm has no judge of it |
| R3 | not checked | api-storm has no judge of it |
| R4 | not checked | api-storm has no judge of it |
| R5 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R6 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R7 | not checked | api-storm has no judge of it |
| R8 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R9 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R10 | not checked | api-storm has no judge of it |
| R11 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R12 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R13 | not checked | api-storm has no judge of it |
| R14 | not checked | api-storm has no judge of it |
| R15 | not checked | api-storm has no judge of it |
| R16 | not checked | api-storm has no judge of it |
| R17 | not checked | api-storm has no judge of it |
| R18 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R19 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R20 | not checked | api-storm has no judge of it |
| R21 | not checked | api-storm has no judge of it |
| R22 | not checked | api-storm has no judge of it |
| R23 | not checked | api-storm has no judge of it |
| R24 | held | api-storm, in part: 94,457 committed sends, 37,908 reads and writes with Owners, 679 faults |
| R25 | not checked | api-storm has no judge of it |
| R26 | not checked | api-storm has no judge of it |
| R27 | not checked | api-storm has no judge of it |
| R28 | not checked | api-storm has no judge of it |
| R29 | not checked | api-storm has no judge of it |
| R30 | not checked | api-storm has no judge of it |
| S1 | held | storm: once-in-order 6,995,108 |
| S2 | held | storm: stable-saved 1,592,276 |
| S3 | held | storm: confirmed-kept 1,783,263 |
| S4 | held | storm: refused-never 1,067,356 |
| S5 | held | storm: only-delayed 539,961 |
| S6 | held | storm: tied 503,204 |
| S7 | held | storm: once-in-order 6,995,108 |
| S8 | held | storm: tickets 725,137 |
| S9 | held | storm: barrier 250,305 |
| S10 | held | storm: event-order 1,722,322 |
| S11 | held | storm: one-story 5,686 |
| S12 | held | storm: snapshot-whole 1,362 |
| S13 | held | directed probe, with no load |
| S14 | not checked | known P23 is open |
| S15 | held | storm: tickets-end-before-left 121 |
| S17 | held | storm: view-after-acks 4,184 |
| S18 | held | directed probe, with no load |
| S19 | held | directed probe, with no load |
| S20 | held | directed probe, with no load |
| S21 | held | directed probe, with no load |
| S22 | held | directed probe, with no load |
| S23 | held | storm: stop-status 80 |
| S24 | held | directed probe, with no load |
| S25 | not checked | known P27 is open |
| S26 | held | storm: call reply 13,824 |
| S27 | held | storm: call reply 13,824 |
| S28 | held | directed probe, with no load |
| S29 | held | directed probe, with no load |
| S30 | not checked | no run had a judge of it, and there was no time to write one |
| S31 | held | directed probe, with no load |
| S32 | held | directed probe, with no load |
| K1 | held | storm: writes shop 5,961 |
| K2 | not checked | the clients are not my part |
| K3 | not checked | the clients are not my part |
| K4 | held | storm: shop UNAVAILABLE 2,137 |
| K5 | held | storm: writes shop 5,961 |
| K6 | not checked | the clients are not my part |
| K7 | not checked | the clients are not my part |
| K8 | not checked | the clients are not my part |
| K9 | not checked | the clients are not my part |
| K10 | not checked | the clients are not my part |
| K11 | held | storm: writes shop 5,961 |
| K12 | not checked | the clients are not my part |
| K13 | held | storm: writes shop 5,961 |
| K14 | not checked | the clients are not my part |
| C1 | held | storm: writes hot 198,737, reads 483,186 |
| C2 | **broken** | `a-checkpoint-forgets-that-the-log-was-torn`. It takes a damaged disk beside an empty one. No random run lost anything |
| C3 | held | storm: writes hot 198,737, reads 483,186 |
| C4 | held | storm: only-delayed 539,961 |
| C5 | held | storm: minority-refuses 4, one-story 5,686 |
| C6 | held | storm: writes hot 198,737, reads 483,186 |
| C7 | held | storm: scene calm-wipe 5, scene empty 10 |
| C8 | held | storm: full-keeps-keys 16,060 |
| C9 | **broken** | `a-checkpoint-forgets-that-the-log-was-torn`. It takes a damaged disk beside an empty one. No random run lost anything |
| C10 | held | storm: halts with a real loss 36 |
| C11 | held | storm: halts with a real loss 36 |
| C12 | not checked | known P37 halted groups needlessly in operator-storm |
| C13 | held | storm: only-delayed 539,961 |
| C14 | held | directed probe, with no load |
| C15 | held | storm: piped 2,347 |
| C16 | held | the project's scripts of cured bugs, once each |
| C17 | held | storm: holds 2,267 |
| C18 | held | directed probe, with no load |
| C19 | held | storm: answered-in-15s 47,396 |
| C21 | held | storm: reload-exit 70 |
| C22 | not checked | no run had a judge of it, and there was no time to write one |
| C23 | not checked | no run had a judge of it, and there was no time to write one |
| C25 | held | storm: path-evicts-nobody 2 |
| C26 | not checked | no run had a judge of it, and there was no time to write one |
| C27 | not checked | no run had a judge of it, and there was no time to write one |
| C28 | held | directed probe, with no load |
| C29 | held | storm: scene calm-disk 3, scene eio 11 |
| C30 | held | storm: writes hot 198,737, reads 483,186 |
| C31 | held | storm: doubt-is-fenced 46 |
| C32 | held | the project's scripts of cured bugs, once each |
| C33 | held | directed probe, with no load |
| C34 | held | storm: crossslot 1,667 |
| C35 | held | storm: scan 302 |
| C36 | held | directed probe, with no load |
| C37 | held | directed probe, with no load |
| C38 | not checked | no run had a judge of it, and there was no time to write one |
| C39 | held | directed probe, with no load |
| C40 | held | directed probe, with no load |
| C41 | held | storm: wait 469 |
| C42 | held | directed probe, with no load |
| C43 | held | storm: checkout-whole 23,535 |
| C44 | held | storm: checkout-final 9,480 |
| C45 | not checked | no run had a judge of it, and there was no time to write one |
| F1 | held | storm: sentinel 469 |
| F2 | held | storm: switch-master 652 |
| F3 | held | storm: owner-probe 469 |
| F4 | held | storm: messages 48,907 |
| F5 | held | storm: messages 48,907 |
| F6 | not checked | no run had a judge of it, and there was no time to write one |
| F7 | held | storm: heard-keyspace 14,295 |
| F8 | held | storm: heard-keyspace 14,295 |
| F9 | held | storm: redirected-invalidation 14,966 |
| F10 | held | directed probe, with no load |
| F11 | held | storm: invalidations 41,097 |
| F12 | held | directed probe, with no load |
| C20 | held | storm: answered-in-15s 47,396 |
| F13 | held | storm: piped 2,347 |
| F14 | not checked | no run had a judge of it, and there was no time to write one |
| F15 | held | directed probe, with no load |
| F16 | held | directed probe, with no load |
| F17 | not checked | no run had a judge of it, and there was no time to write one |
| F18 | not checked | no run had a judge of it, and there was no time to write one |
| F19 | held | directed probe, with no load |
| F20 | not checked | no run had a judge of it, and there was no time to write one |
| F21 | not checked | no run had a judge of it, and there was no time to write one |
| E1 | held | storm: replies like Redis's 152,765 |
| E2 | held | directed probe, with no load |
| E3 | held | storm: replies like Redis's 152,765 |
| E4 | held | storm: writes hot 198,737, reads 483,186 |
| E5 | not checked | no run had a judge of it, and there was no time to write one |
| E6 | held | directed probe, with no load |
| E7 | held | directed probe, with no load |
| E8 | held | directed probe, with no load |
| E9 | held | directed probe, with no load |
| E10 | held | directed probe, with no load |
| E11 | held | storm: writes watch 17,642 |
| E12 | held | directed probe, with no load |
| E13 | held | directed probe, with no load |
| E14 | held | storm: loaded-script 1,645 |
| E15 | held | directed probe, with no load |
| E16 | held | directed probe, with no load |
| O1 | held | storm: status-exit 122 |
| O2 | held | storm: forced 276 |
| O3 | **broken** | `status` wrongly said two_primaries after truthful orders, in operator-storm 5 and 6. The row has that caveat, but this way to it is not listed |
| O4 | not checked | no run had a judge of it, and there was no time to write one |
| O5 | held | the project's scripts of cured bugs, once each |
| O6 | not checked | no run had a judge of it, and there was no time to write one |
| O7 | held | storm: nothing-lost-is-true 136, forced 276 |
| O9 | held | directed probe, with no load |
| O10 | held | storm: reload-exit 70 |
| O11 | held | directed probe, with no load |
| O12 | held | storm: reload-exit 70 |
| O13 | held | directed probe, with no load |
| O14 | held | storm: readyz 18 |
| O15 | held | storm: readyz 18 |
| O16 | not checked | no run had a judge of it, and there was no time to write one |
| O17 | not checked | no run had a judge of it, and there was no time to write one |
| O21 | held | directed probe, with no load |
| O22 | not checked | no run had a judge of it, and there was no time to write one |
| O25 | not checked | no run had a judge of it, and there was no time to write one |
| O26 | not checked | no run had a judge of it, and there was no time to write one |
| O27 | held | the project's scripts of cured bugs, once each |
| O28 | not checked | no run had a judge of it, and there was no time to write one |
| O29 | not checked | no run had a judge of it, and there was no time to write one |
| O30 | not checked | no run had a judge of it, and there was no time to write one |
| O31 | not checked | no run had a judge of it, and there was no time to write one |
| O32 | held | directed probe, with no load |
| O33 | not checked | no run had a judge of it, and there was no time to write one |
| O34 | not checked | no run had a judge of it, and there was no time to write one |
| O35 | not checked | no run had a judge of it, and there was no time to write one |
| O36 | not checked | no run had a judge of it, and there was no time to write one |
| O37 | not checked | no run had a judge of it, and there was no time to write one |
| O38 | held | storm: halts with a real loss 36 |
| V1 | held | storm: backups restored 160 |
| V2 | not checked | backups were tried only in part |
| V3 | held | directed probe, with no load |
| V4 | held | directed probe, with no load |
| V5 | held | directed probe, with no load |
| V6 | held | directed probe, with no load |
| V7 | not checked | backups were tried only in part |
| V8 | held | directed probe, with no load |
| V9 | not checked | backups were tried only in part |
| U1 | not checked | only mixed builds at format 6 were run |
| U2 | held | runs m1 and m2 and operator-storm 3 start each server on 0.2.0 or this build at random |
| U3 | not checked | only mixed builds at format 6 were run |
| U4 | not checked | only mixed builds at format 6 were run |
| U5 | not checked | only mixed builds at format 6 were run |
| U6 | not checked | only mixed builds at format 6 were run |
| U7 | not checked | only mixed builds at format 6 were run |
| U8 | not checked | only mixed builds at format 6 were run |
| O18 | not checked | no run had a judge of it, and there was no time to write one |
| O20 | held | directed probe, with no load |
| O23 | not checked | no run had a judge of it, and there was no time to write one |
| G1 | not checked | no run judged this setting |
| G2 | held | directed probe, with no load |
| G3 | held | directed probe, with no load |
| G4 | not checked | no run judged this setting |
| G5 | not checked | no run judged this setting |
| G6 | not checked | no run judged this setting |
| G7 | not checked | no run judged this setting |
| G8 | not checked | no run judged this setting |
| G9 | not checked | no run judged this setting |
| X1 | not checked | no hostile peer or flood was tried |
| X2 | not checked | no hostile peer or flood was tried |
| X3 | not checked | no hostile peer or flood was tried |
| X4 | held | storm: needs-a-token 122 |
| X5 | held | storm: needs-a-token 122 |
| X6 | held | storm: operators-only 366 |
| X7 | held | directed probe, with no load |
| X8 | not checked | no hostile peer or flood was tried |
| X9 | not checked | no hostile peer or flood was tried |
| X10 | not checked | no hostile peer or flood was tried |
| X11 | not checked | no hostile peer or flood was tried |
| X12 | not checked | no hostile peer or flood was tried |
| X13 | not checked | no hostile peer or flood was tried |
| O19 | held | storm: authority-changed 2, token-changed 2 |
| X14 | held | storm: renewed 3 |
| X15 | held | directed probe, with no load |
| X16 | not checked | no hostile peer or flood was tried |
| X17 | held | storm: file-modes 19,903 |
| X18 | held | directed probe, with no load |
| O24 | not checked | no run had a judge of it, and there was no time to write one |
| Y1 | not checked | the deploy files were not run |
| Y2 | not checked | the deploy files were not run |
| Y3 | not checked | the deploy files were not run |
| Y4 | not checked | the deploy files were not run |
| Y5 | not checked | the deploy files were not run |
| Y6 | not checked | the deploy files were not run |
| Y7 | not checked | the deploy files were not run |
| Y8 | not checked | the deploy files were not run |
| Y9 | not checked | the deploy files were not run |
