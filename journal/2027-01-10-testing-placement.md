# Testing placement and `recover`

Real caches on two shared cores, in debug builds of d197e49e and then release builds of a74b1d22. Each find shows in both, and its control passes in both, except that the third's control ran only in the first.

## Finds

The scripts are in `tests/bugs/managed`.

| Script | What happens | Cause |
| --- | --- | --- |
| `recover-opens-a-group-that-a-restore-halted` | A power cut interrupts a restore of two groups, and one server is lost. `recover` resumes the second group, which is empty. All 100 seats are sold again. | `Survey::was_halted` asks the applications. After a restart they lack the last messages of the log, here the `HALT`, until the founder replays them. |
| `recover-trusts-a-stale-copy-over-a-newer-file` | A replaced server returns while its successors are silent. The operator's file lists those, but `recover --gone b,c` never mentions them. If they were paused, both sides sell the same 100 seats and `status` exits with 0 through either. If they were down, they refuse to start. | `ManagedFleet::reach` drops the file's servers and version once any copy answers. The successors then go by the higher generation, although it lacks them. |
| `a-move-that-keeps-dead-servers-ends-all-healing` | Two servers die. Then `replicas` is lowered from five to three within 10 s, or a live server of four is drained. The dead are never replaced, even by `drain`. Nothing is lost. | The controller places a roster with no live majority, which `Move::sheds` never reaches. Healing skips a group that `is_leaving`. The dead count as members while their last reports are fresh. |

Smaller ones, each seen once or twice, have no script:

- If all of a group's servers are gone, `recover` points to `status`, which offers nothing. An `apply` of a new `roster`, and then `recover`, works.
- A `recover` that only replaces the directory takes the silent as absent without listing them, and then says to erase "the named servers".
- With `managed = true`, `init --absent c` starts the groups in format 7, and then fails to adopt them.

## What held

Eight runs on seven servers had 224 rounds of faults, mostly during a drain, a rebalancing or a change of `replicas`. The faults were kills, stops, pauses, cuts, power cuts and deaths for good.
Eight clients got 101,825 answers about 35,393 contested seats and four counters. No seat had two buyers or was lost, no counter went back or repeated, and every group healed. After deaths, `recover` resumed 39 groups, and 15 were refilled.
A ninth run ended early, since it killed the only server of a group.

`recover` left a group halted after a finished restore, a crash of a lone founder at five moments, and a start from nothing, durable or not. A group of one survived three drains, each followed by a power cut and the erasure of its old server.

## Leads

- Other commands may also judge a stopped group by an application that lacks the end of its log.
- The directory shrinks by the same code, so a death just before a scale-in may stop its healing too.
- With seven replicas and five dead, one replacement gives no live majority, with no command at all.
- An adoption excuses the servers that a stale copy has as parked, although they may have had groups since.
- Not tried: racks and their brake, `hold`, TLS, full or failing disks during a replacement, and `recover` while keys move.
