# The earlier design on many small machines

These runs are of the design up to 20cf238, which spread chunks over a tree or a grid in rounds, had no relays, and evicted members for broken links.
[docs/machines.md](../docs/machines.md) has the present one. What follows is as it was written then.

Loopback flatters, so the scenarios were also run on 40, 100 and 300 one-core virtual machines, with TLS and default
settings. [The lab's guide](../docs/lab.md#on-many-machines) says how.

- **1,000 machines could not be had.** They were asked for three times, and none was started. So `tenfold` has never run at its size. The largest
  run is three copies of the fleet: 1,800 servers on 300 machines.
- The lab found no broken promise and no send without an outcome in any run. The audit's first verdict was against one promise, and [is explained](#the-runs-that-failed).
- **`hot-churn` on 40 machines is within 1.5x of the floor's p99**, since heavy traffic [goes over a grid](grid.md). That was measured on one set of machines, a slow one.
- **Healthy members are still evicted now and then**, mostly as a fleet starts, and also with packet loss, or when a machine's paths stall for most of a second.

Each figure is from one run, and names its commit. Latencies are from scheduled send to stable, in ms.

## The machines

Each has one core, 4 GiB and Linux 6.18, and is 1 to 2 ms from the others when idle. Their speeds differ by up to 2x, the host takes up to a third of some, and one set of
machines differs from the next, so compare only within a set. Their network runs through tunnels that use the machine's own core, so a packet costs far more
than on real hardware: in `fleet-peak` the servers take 13% of the cores, yet the median machine is 85% busy. Some paths are dead for minutes in a new set, and after a partition is healed.
A machine that loses power is back at once with nothing running, so its peers get resets; one that is replaced is silent.

## 40 machines

`hot-churn` on set E, in the order run. The floor has no faults, no TLS and no fault tolerance. Each of its plans ran for 20 s, between the runs above and below it.
Nobody healthy was evicted in any.

| code | p50 | p99 | p99.9 | floor's p99: `mesh@10000n` | `tree:3@1000` | `tree:4@2000n` | within 1.5x of the best of all, 86? |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | | | | 635 | 208 | 92 | |
| [a tree](results/machines-40-tree.json), `52ce127` | 37 | 207 | 307 | | | | no |
| the first grid, `72d7710` | 21 | 100 | 145 | | | | yes |
| | | | | 94 | 194 | 132 | |
| a tree, `52ce127` | 42 | 320 | 479 | | | | no |
| the first grid, `72d7710` | 31 | 133 | 188 | | | | no |
| [**`1c97d9b`**](results/machines-40.json) | 27 | **77** | 178 | | | | yes |
| | | | | 105 | 118 | 119 | |
| [**`1c97d9b`**](results/machines-40-worst.json) | 26 | **117** | 182 | | | | yes |
| | | | | 86 | 163 | 127 | |
| **`1c97d9b`** | 23 | **68** | 219 | | | | yes |

A quiet second mostly has a p99 of 45 to 75, which is some machine's hiccup. A view change stalls sends for 90 to 290 ms. On faster sets the floor's best has been as low as 29, and the grid has not run on one.

![p99 in each second on 40 machines](results/machines-40.svg)

| run, at `1c97d9b` | limit | measured | met? |
| --- | --- | --- | --- |
| `slow-member` | longest stall 1,000; 8 views | 637; 4 views; 0 evicted | yes |
| `flush-crash`, on 11 machines | recovery 2,000; stall 1,500 | 408; 434; 0 evicted | yes |
| `hot-churn` with [1% loss and 5 ms of jitter](results/machines-40-loss.json) | promises hold | p50 75, p99 1,409 | yes |
| | nobody healthy evicted | **1 evicted** | **no** |
| `hot-churn` on [two sites](results/machines-40-sites.json) 30 ms apart, cut twice | promises hold | p50 92; a quiet second's p99 about 130 | yes |

That eviction was for a broken link, after sends had stalled for 1.7 s. The log did not say which link, which it now does. Three more runs were made to find out, and had a p99 of 442, 487 and 647. It did not recur, but
one of them dropped a member for lagging as the traffic began, on a machine whose host was taking a third of its time. A run at `72d7710` had a p99 of 348 and no eviction. So two runs in five with loss evicted one healthy member.

![p99 in each second with 1% loss](results/machines-loss.svg)

Between two sites, the first cut left 20 of 39 members on one side, which had its view in 1.0 s. The second left 20 of 40 on each, so sends were refused until it healed. One member was dropped then, and was back in 2 s.
Neither a tree nor a grid knows of sites. On the same path the tree had a p99 of 5 s.

## 100 machines

600 servers, six on each machine, in 150 groups, at `e480e88`.

| run | limit | measured | met? |
| --- | --- | --- | --- |
| [`fleet-peak`](results/machines-100.json) | all 80,000 msg/s become stable | 79,878 a second, which is all but 187 of 4.8 million; p50 27, p99 160; 0.022 cores and 25 MiB a server; **1 evicted** | yes |
| [the same for 370 s](results/machines-100-faults.json), with 12 faults on whole machines | promises hold | slowest view 2.5 s where a majority was left, longest stall 2.2 s; p99 401; 1 evicted while starting; **rejoins of up to 143 s** | yes |
| [400 msg/s and 64 KiB of state](results/machines-100-audited.json), with the same faults | [the audit](results/machines-100-audit.txt) passes | 3.2 million deliveries; 3 seats of the replaced machine still empty at the end | [on a second look](#the-runs-that-failed) |
| [a tenth of `tenfold`](results/machines-100-power-loss.json), in which 5 machines lose power at once | a view within 5 s; no storm of views | slowest 0.9 s; 39 views in 37 groups while they were down; 2 evicted in the warm-up | yes |
| | the rest refuse, and return with their machines | one group lost its majority, refused within 0.6 s, and formed anew 0.5 s after the restart | yes |

The faults were drawn at random beforehand: power losses and pauses of one machine or five, partitions of 1, 5 or 20 (one of them one-way), and a replacement.
They came on top of the scenario's own kills and rolling restart. The member evicted in `fleet-peak` was on a machine that many others had not heard from for over half a second.

![p99 in each second on 100 machines](results/machines-100.svg)

## 300 machines, in place of 1,000

[`tenfold` with three copies](results/machines-300.json), at `8dc48bb`: 1,800 servers, 450 groups and 240,000 msg/s. It ran once. `viewsync-lab paths` had found dead paths at twelve
of the new machines, so spares took their places beforehand. A group cannot start until its whole roster answers.

| limit | measured | met? |
| --- | --- | --- |
| no broken promise, no send without an outcome | none of either, in 21.2 million sends | yes |
| the load becomes stable | all but 364 sends, apart from those due at servers that were down; p50 40, p99 211 | yes |
| CPU and memory for each server within 1.25x of `fleet-peak` on 100 | 0.022 cores (0.99x) and 25 MiB (1.0x) | yes |
| 15 machines lose power: a view within 5 s, and no storm | slowest 0.94 s; 113 views in 108 groups while they were down; all back in 3.4 s | yes |
| groups with no majority refuse, and return | none lost its majority; five did on 100 machines, and all refused and returned | not tested here |
| nobody healthy evicted | **1** in the measured 90 s, **8** in the warm-up, and **21** while the servers were starting | **no** |

![p99 in each second on 300 machines](results/machines-300.svg)

## The runs that failed

- **The audit's first verdict was `recovery` broken, 12 times**, all in one group that a cut had split ten against ten. The history kept that cut in force for a second after messages had crossed it, because one bound served for
  both the cut, which took 1.4 s to apply, and its heal, which took 0.6. With each step's own recorded time, all four histories hold. That change was made after seeing the verdict, and was checked independently. Both verdicts are published.
- **After a healed partition, many members took 20 to 143 s to rejoin.** A joiner must reach every member, and the heals left some paths dead: a separate probe found two still dead 40 s after one.
  Most returned in bursts about 60 s apart, whose phase carried over from one run to the next, so it is unlikely to be a timer of ours. Not every case was traced. After a power loss, the slowest rejoin was under 3 s, and on a replaced machine 15 s.
- **One member of that split group was dropped as the cut healed**, for a broken link, and so was one between the two sites. The lab does not count these as healthy evictions, since their groups were under a fault.
- **Three runs on 40 machines were void**, having been started late or with differing start times.

From earlier versions, whose reports are in the history at `5db242c`:

- **Every earlier `hot-churn` and `flush-crash` on many machines missed the coordinator** that it was meant to kill. Even so, twelve runs of `hot-churn` with a tree, on sets A to D, had a p99 of 45 to 455, and only one was within the limit.
- Healthy members evicted on 100 machines: 26, 103, 30 and 6, and 42 while starting. With 1% loss on 40: 7.
- Four sends never became stable in one run. That was a bug, fixed in `c4b4160`.
- One `fleet-peak` refused 43% of its sends, since five new machines had dead paths, and a group cannot start until its whole roster answers.
- An earlier run on 300 refused 5% of its sends for the same reason, and evicted 9 healthy members, and 91 while starting.
- Two earlier audits failed at first as well: one for clocks that were 142 ms apart, and one for a heal that was dated late.

[The journal](small-machines.md) has the reasons for each change.
