# What was next after fronts

[A later list](2027-01-10-what-was-next-at-0.4.0.md) replaces this one. This replaces [the earlier list](2027-01-10-what-was-next-after-marks.md). Each part has its own entry. This names what is missing or unshown, so that nobody takes it for done.

| Part | Built lately | Missing or unshown |
| --- | --- | --- |
| The main job | [A flush takes the waves' way](2027-01-10-a-flush-takes-the-waves-way.md) | [It meets its p99.9 of 25 ms](../docs/performance.md#as-deployed), and misses the goal of 15, the median and the cores. The slowest of 40 syncs is the largest part of a send. Of `judge harder` only `fleet-peak` was run, and misses, and perfect links have not been timed since the detector and the flush changed |
| Many machines | [Three runs on 100](2027-01-10-the-tail-on-100-machines.md) | The tail is three to seven times that of bare servers, against two. So the density of `tenfold` is untried, and 1,000 machines must wait. Try an owner's gap that follows its members' lateness |
| Disks | [Cheaper commits](2027-01-10-what-a-commit-costs.md), and 1,070 power cuts | Cores, a claim's median and three times Redis are all missed. About 15,000 fresh seeds of 200,000. The rule for batches has no model |
| Networks | [Dead, lossy and starved](2027-01-10-dead-lossy-and-starved.md) | The starved run collapsed twice, and the detector has more rules than before. No tester has timed the rule for dead machines. Thin links, `slow-links`, libFuzzer and NAT |
| One hot event | [Fronts](2027-01-10-fronts.md), for sockets and TLS | Reads and parsing are still on the group's thread, which is the limit: about 400,000 a second of 500,000. Depth 16 loses to Valkey. 600 servers, eight members and a mass reconnection are unmeasured |
| The directory | [Placement, replacement and `rebalance`](2027-01-10-placement.md), and [`recover`](2027-01-10-recover-resumes-nothing.md) | 6,000 servers. `recover` resumes nothing, and offers nothing if all of a group's servers are gone. `init --absent` starts format 7 and cannot adopt. The sidecar's `dev` and manifest are fixed fleets. `fleet.record` has no stored sample |
| Keys | [Moves, splits and merges](2027-01-10-keys-move.md) | The move at 80,000 requests a second, beside Valkey. Copying is slow. Pieces never rejoin. Six planted mistakes were not run |
| Moving in | [Java](2027-01-10-a-java-library.md), [eviction](2027-01-10-evicting-sessions.md) and [streams](2027-01-10-streams.md) | Import and export, the hot keys, and the page on moving in. The simulator has no eviction or blocked clients |
| The manual | | `docs/` has about 42,000 words, against 32,500 in 0.3.0, and should have no more. Nobody new has followed it |

## Seeds that failed, and are not cured

None showed a wrong answer. A seed moves with any change of traffic, so one that passes later is not thereby cured.

| Where | Seed | What |
| --- | --- | --- |
| the detector's changes | `--members 11 --from 93000056` | After six crashes, a member that the majority needs is silent for 5 s |
| [a patch](2027-01-10-the-slowest-sends-as-deployed.md#what-failed) | `--durable --from 563` | A roster of one is called a second primary, and is not primary again |
| the first commits of marks | `--cache --from 852` | After a false `force`, the group waits for a choice |
| the first commits of datagrams | `--lossy --from 81000034` | A lone founder that stops gracefully needs `force` for ever |
| the handover's tests | `--moves --durable --from 5707` | A leaver of a view of two stays for over 5 s |
| a majority of disks | `--durable --members 5 --from 80001148` | A distant member is kept through two flushes, which takes over 5 s |

## Checks that are owed

- **No new tester has tried the cures** for `recover`, moves and waiters that hang up, or the limit on trials of datagrams. Four ways to sell a seat twice were found in the first two within half an hour, so expect more there. One lead is untried: a record that goes back to before a `merge`, and then a `force` and an early `RESUME`.
- [A review](2027-01-10-a-review-of-changed-tests.md) found eight checks weaker without reason, of which one is mended. Three stories run with the rule for dead machines off. The three weaker tests of the earlier list still include the pinned cache seed and `surge.rs`.
- These changes have had no second reader: `a-rush-of-clients…` and `an_adoption_that_was_cut_short…` now try again after a refusal that is allowed, the router's tests of blocking answer a measure, and whatever the cures for moves changed.
- The changes to the flush and to answers have no planted mistake, and the planted mistakes have not been replayed as a whole since the ring was built.
- The tests take about half an hour, against 18 minutes.
