# Deliver on receipt by default, and offer safe delivery for each group

**The problem.** On receipt, a member that is about to crash or be cut off may deliver a message that the survivors never
will. Safe delivery rules that out, by holding each message until every member is known to have it. If that were nearly
free, it should be the only mode.

**Measured** at 79da6d2, with no faults, on 16 cores of a shared and noisy machine. Each cell has three runs of 3 s with
fresh seeds, taken in turn. Times are in ms from the scheduled send. No promise was broken.

| members, msg/s | mode | delivered, p50 | stable, p50 | stable, p99 | stable, p99.9 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 3, 80,000 | receipt | 0.15 / 0.14 / 0.14 | 0.30 / 0.29 / 0.29 | 0.80 / 0.67 / 0.55 | 1.9 / 1.5 / 1.1 | 2.2 / 2.2 / 2.2 |
| | safe | 0.35 / 0.37 / 0.36 | 0.48 / 0.52 / 0.52 | 0.92 / 1.1 / 1.3 | 12 / 1.7 / 2.3 | 2.4 / 2.4 / 2.4 |
| 3, 2,000 | receipt | 0.13 / 0.15 / 0.13 | 0.20 / 0.22 / 0.19 | 0.58 / 0.77 / 0.39 | 1.1 / 4.3 / 0.60 | 0.38 / 0.42 / 0.36 |
| | safe | 0.26 / 0.42 / 0.24 | 0.34 / 0.56 / 0.32 | 5.2 / 5.1 / 3.2 | 7.4 / 9.7 / 5.0 | 0.46 / 0.58 / 0.59 |
| 40, 80,000 | receipt | 3.6 / 3.0 / 2.4 | 6.2 / 5.3 / 4.3 | 14 / 11 / 9.1 | 17 / 12 / 11 | 6.3 / 6.3 / 6.7 |
| | safe | 6.0 / 5.1 / 5.0 | 8.5 / 7.1 / 7.0 | 18 / 17 / 15 | 26 / 25 / 21 | 6.3 / 6.8 / 6.8 |
| 40, 2,000 | receipt | 2.6 / 2.5 / 2.5 | 3.9 / 3.8 / 4.1 | 7.6 / 7.3 / 7.6 | 9.2 / 8.5 / 9.3 | 1.9 / 1.9 / 2.2 |
| | safe | 4.3 / 4.4 / 4.4 | 8.5 / 8.5 / 8.6 | 14 / 14 / 14 | 15 / 15 / 16 | 2.9 / 2.9 / 3.0 |

The tail of the quiet, safe group of three looked like a wait for a timer. Run again at fa339eb, its p99 was 0.71 / 0.70 / 0.42
against 0.59 / 0.47 / 0.40 on receipt. Whether noise or a change in between explains that was not established.

**Chosen: on receipt, with safe delivery as a group's option.** Safe delivery costs one more round trip, which about doubles
the time to delivery, and makes the p99.9 of a busy group of 40 1.5 to 2 times as long. It costs little CPU under load, where
the extra word rides with the next batch, and up to 60% more in a quiet group, where it needs writes of its own. A sender
that waits for *stable* gains nothing from it. It is for receivers that act on a message in ways that cannot be undone.

```sh
bench/compare bench/trial.toml --columns deliver_ms.p50,stable_ms.p50,all_sends_ms.p99,all_sends_ms.p999,cpu_cores \
    receipt= "safe=--set fleet.groups.0.delivery='\"safe\"'"
# For a group of 3, add: --set fleet.servers=3 --set 'fleet.groups=[{count=1,size=3}]'
```
