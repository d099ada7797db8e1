# Long checks after the third cures

These ran at ef732610, whose programs are those of 3047dcf1, on virtual machines of 32 cores that ran nothing else. The builds had link-time optimisation, and 64 to 96 GiB of memory was touched beforehand.
**The cures cost no speed that shows, but the checks did not all pass.** One send was missing after a restart, one durable group did not mend, and one seed had a refused request take effect. No failure was traced, replayed or tried on an older commit. The outside check's records and the servers' logs were not kept.

## Speed

[One script](results/long-checks-speed-script.txt) ran 4ce23894 and ef732610 in turn, three times each. The host withheld 0.7 to 4 CPU-seconds from a turn. [The results](results/long-checks-speed.txt) have every figure. Times are in ms.

The main job is `LAB=../shared/scenarios/deployed-lab ../shared/scenarios/judge deployed deployed-churn`. No run broke a promise, refused a send or evicted a healthy member. All six miss one of that file's limits, for cores.

| | 4ce23894 | ef732610 | limit |
| --- | --- | --- | --- |
| Median to stable | 9.1, 9.0, 8.8 | 9.0, 9.0, 9.1 | 10 |
| p99 | 13.2, 13.1, 12.8 | 13.1, 14.1, 14.1 | |
| p99.9 | 22.5, 23.0, 20.2 | 19.7, 21.8, 22.8 | 25, and the goal is 15 |
| Longest stall | 48, 59, 37 | 33, 29, 57 | 100 |
| Slowest rejoin | 2,855, 2,878, 2,970 | 3,008, 2,790, 3,020 | 5,000 |
| Cores | **15.0, 14.9, 14.7** | **14.9, 14.7, 14.8** | 14 |

The p99 is 1 ms higher in two runs of three. Three runs do not tell that from chance.

The hot event is [the manual's](../docs/cache-performance.md#a-hot-event), measured for 8 s in place of 3. CPU is the servers' own over the middle 7 s, divided by the rate. No run had an error or a change of view.

| | | 4ce23894 | ef732610 | change of the median |
| --- | --- | --- | --- | --- |
| 5 × 4 cores, 19,900 × 1 | Thousands a second | 560, 515, 524 | 521, 551, 563 | +5% |
| | µs of CPU a request | 28.6, 31.2, 30.3 | 30.5, 29.7, 29.1 | −2% |
| | p99.9 | 64, 75, 66 | 73, 72, 64 | +9% |
| 3 × 5 cores, 3,072 × 16 | Thousands a second | 1,239, 1,185, 1,230 | 1,230, 1,190, 1,217 | −1% |
| | µs of CPU a request | 4.86, 4.98, 4.95 | 4.88, 4.90, 4.80 | −1% |
| | p99.9 | 101, 104, 103 | 102, 108, 101 | −1% |

Each new median is inside the old range.

## A managed fleet of 600

`bench/managed-fleet` ran once, and **failed for one eviction of a healthy member**. Five seconds into the phase of the power cut, g012 evicted s356 as `Lagging` ("hardly runs"), 0.25 s after a view was installed. The host withheld only 0.9 CPU-seconds. [Run 5 of the earlier ones](results/2027-01-10-managed-fleet.txt) evicted the same server from the same group, as `Silent` and in another phase.

None of 71,033 seats was sold twice or lost, and no claim failed. The start took 17 s, healing 24 s, the dark rack's return 7 s, `create` 2.6 s and the power cut 12 s.

## The outside check

[A second script](results/long-checks-faults-script.txt) ran `check/run full --part N/10 --seconds 250`, with the audit, on eight cores for each batch. Batches 1 to 4 ran side by side, then 5 to 8, and then 9 and 10 beside the simulator. [The results](results/long-checks-faults.txt) have each batch's seed. **Eight batches of ten held**, and there were 2,862 faults in all.

This is not a full run, which takes 30 minutes a batch, and `no-creep` had no case. The host withheld 1,603 CPU-seconds from batches 1 to 4, or 18% of the machine, and under 5 from each later round.

| batch | seed | fleet | failure |
| --- | --- | --- | --- |
| 4 | 1694946533 | `stops`, group `three-safe` | **`stops-lose-no-send`**, in 1 case of 43. In the first view of an epoch, s02 lacks one send of s01. The restart was declared `lossless` and not `provable`, with s03 and s02 as keepers |
| 9 | 2426211850 | `cache-large-durable` | **`probes`**, in 1 case of 117. The fleet did not mend after a bout: `eleven` was `no_primary` in view 35, with 6 of 11 members. That ended its run, after 52 faults. The rest of `status` was not kept |

## Seeds

67,850 finished, and **nine failed**. Each mode ran two ranges, from 951000000000 and from 951100000000, plus 10,000,000 for each row above its own. Replay one with `viewsync-sim --from SEED MODE --trace`.

| mode | seeds | failed |
| --- | --- | --- |
| Plain | 11,325 | |
| `--lossy` | 11,325 | |
| `--durable` | 11,325 | 951120004272: no view of the whole roster after 120 s. 951120005106: no new send is stable after 5 s |
| `--cache` | 11,300 | 951030001221: no view of the whole roster after 120 s. 951130005927: a pause holds up a message |
| `--moves` | 11,300 | **951140004830: `cache-errors`, "r364 was refused, and happened"**. 951140003941: a server is not a primary member after 5 s |
| `--workers` | 11,275 | 951050002753: `no-lost-sends`, a server is not a primary member after 120 s. 951150002206: no new send is stable after 5 s. 951150004947: a pause holds up a message |

The 25 `--workers` seeds from 951050003850 **did not finish in 90 s**, where 25 seeds take about 4 s on average. They are not counted above.
