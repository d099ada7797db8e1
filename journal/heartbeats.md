# A few observers and an alert, not all-to-all heartbeats

**The problem.** Somebody has to notice a silent member. Between on-sales, noticing is nearly all that the fleet does.

**Options.**

- *A few observers* (79da6d2). A member pings only its neighbours in the tree. One that sees trouble raises an alert, and
  only then does everyone observe everyone.
- *All to all* (52106de, removed in a757717). Every member pings every other that has been quiet for a beat. Verdicts are
  reached in the same way. Groups of nine or fewer send directly, and so already work like this.

**Measured** on a shared and noisy machine, in three short runs each with fresh seeds, taken in turn. No promise was broken,
and no healthy member was evicted.

| | a few observers | all to all |
| --- | --- | --- |
| `fleet-idle`, 600 servers: cores | 2.0 / 2.2 / 2.4 | 5.0 / 6.0 / 4.9 |
| 40 members at 10 msg/s: cores | 0.18 / 0.14 / 0.16 | 0.47 / 0.49 / 0.50 |
| … from a pause to the new view, ms | 483 / 489 / 587 | 493 / 478 / 484 |
| 40 members at 80,000 msg/s: cores | 8.1 / 8.1 / 8.1 | 8.4 / 8.2 / 7.7 |
| … p99 in a second with no fault, ms | 4.4 / 4.7 / 4.9 | 6.2 / 5.6 / 7.8 |
| … from a pause to the new view, ms | 640 / 652 / 653 | 527 / 524 / 538 |

**Chosen: a few observers.** All to all takes about two and a half times the CPU in the idle fleet, although only 15 of its
150 groups are large enough to differ. Its cost grows with the square of a group's size, and it lengthens the tail of a busy
group. It cannot help with a crash, which everyone sees as a closed connection.

**What that costs.** All to all was expected to be no faster, and in the busy group it evicts a paused member about 120 ms
sooner. The likely reason is that a neighbour looks only once a beat, so its alert comes two to three beats into the silence,
while the others credit it with two; among 39 observers, one always looks early.

```sh
bench/compare scenarios/fleet-idle.toml --set warmup_s=4 --set duration_s=5 --columns cpu_cores few=LAB_79da6d2 all=LAB_52106de
bench/compare bench/trial.toml --set duration_s=3 --set 'fault=[{at_s=1.5,do="pause",group=0}]' \
    --columns faults.0.recovery_ms,seconds.0.cpu_cores,seconds.0.stable_ms.p99 few=LAB_79da6d2 all=LAB_52106de
```
