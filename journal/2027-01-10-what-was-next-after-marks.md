# What is built of 0.4.0, and what is next

This replaces [the earlier list](2027-01-09-what-is-next.md). Each part has its own entry. This names what is missing or unshown, so that nobody takes it for done.

| Part | Built | Missing or unshown |
| --- | --- | --- |
| The main job | [Posts share a sync, and a steadier beat](2027-01-10-the-slowest-sends-as-deployed.md) | It misses its limits on latency and CPU. The root's thread is the bottleneck. The bare program and JGroups have not been run beside it, nor `judge harder`, nor any cluster |
| Disks | [A majority of disks, and a bound on a log](2027-01-10-a-majority-of-disks.md). [Several batches for a connection](2027-01-10-where-a-claim-waits.md) | A few slow disks still hold up a view of ten or more. The bound can keep a server out of a group that stops being durable. A claim's median is about 3 ms, against 1.6 and 2.5. Small groups take 12 cores, against 8. The rule for batches has no model. About 10,000 fresh seeds of 200,000. Not compared with Redis |
| Networks | [Datagrams with parity](2027-01-10-datagrams-with-parity.md) | Parity overfills a thin link. The kernel's word on dead machines, starved members and `slow-links`. The parser has not met libFuzzer. NAT is untried |
| One hot event | [Marks](2027-01-10-marks.md), and Sentinel's replicas | Fronts. No target for speed is shown, and writers may lose up to 6%. Not compared with Valkey |
| The directory | [Stages 1 and 2](2027-01-10-a-managed-fleet.md), and [revocation](2027-01-10-revoking-a-key.md) | Stages 3 and 4. No model covers D4 to D6. A retired server that hears of it does not stop. `fleet.record` has no stored sample |
| Keys | [Pieces and the handover](2027-01-10-moving-keys.md), which users cannot reach | Stages 3 and 4. Listings, flushes, backups and tracking would be wrong across a move |
| Moving in | [Memory](2027-01-10-memory-is-what-it-says.md), [users](2027-01-10-users.md), [names and shares](2027-01-10-names-and-shares.md) | Values just over 80 KiB exceed the promised memory. Java, eviction, streams, import and the hot keys |
| The manual | | `docs/` has about 41,000 words, against 32,500 in 0.3.0, and should have no more |

**One known bug answers wrongly:** [a wholly absent fleet omits a new group](2027-01-10-the-wholly-absent-fleet.md).

## Seeds that failed, and are not cured

None showed a wrong answer. A seed moves with any change of traffic, so one that passes later is not thereby cured.

| Where | Seed | What |
| --- | --- | --- |
| addb325b | `--moves --durable --from 91` | A learner that is ready is never admitted, in a group that has stopped being durable. It is the known issue of a long log: a learner at the log's bound takes in nothing, and checkpoints only in a durable view. **Cured since:** the bound holds a learner back only in a durable view |
| [a patch](2027-01-10-the-slowest-sends-as-deployed.md#what-failed) | `--durable --from 563` | A roster of one is called a second primary, and is not primary again |
| the first commits of marks | `--cache --from 852` | After a false `force`, the group waits for a choice |
| the first commits of datagrams | `--lossy --from 81000034` | A lone founder that stops gracefully needs `force` for ever |
| the handover's tests | `--moves --durable --from 5707` | A leaver of a view of two stays for over 5 s |
| a majority of disks | `--durable --members 5 --from 80001148` | A distant member is kept through two flushes, which takes over 5 s |

## Checks that are owed

- No new tester has tried the cures for the testers' finds, or the changes to posts, the beat and the gate. Those last have no planted mistake.
- Second readers found three tests weaker: the pinned cache seed 16,912,049,558 may no longer reach its case, the directory's seeds accept any refusal once a server is retired, and `surge.rs`'s deadlines do not cover lost datagrams.
  The tests that the cures for marks and `retire` changed have had no second reader.
- The planted mistakes have not been replayed as a whole since the ring was built.
- Four lanes of `tests/bugs` failed once on a fresh machine. [The likely causes](2027-01-10-tests-on-a-busy-machine.md) are cured, but which scripts failed is not known.
- **`buyers-who-hang-up-and-dial-again-get-no-answers` is a known issue again, so it guards nothing for now.** On the same programs it had 9,626 answers a second in one run, and none in the next. It had also failed once on shared cores.
  Its load and limit are unchanged. Nobody has traced the collapse, or tried it without marks.
