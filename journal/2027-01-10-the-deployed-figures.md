# The main job as deployed, beside bare TCP and JGroups

The build was 0422190a, with link-time optimisation, on 32 virtual cores. Times are in ms, and triples are p50, p99 and p99.9.

## In turn with the release

Three full runs of `deployed-churn` had medians of 11.0, 10.6 and 10.4, on 15.0, 15.0 and 14.8 cores. [The manual](../docs/performance.md#as-deployed) has later ones. **p99.9 meets its target of 25 in each**, at 20.5, 22.8 and 18.2, where [it was 39](2027-01-10-the-slowest-sends-as-deployed.md). It misses the goal of 15, and the limits on the median and on CPU.
The cores waited 31, 3 and 1 s for their host in those, and 66, 10 and 2 in the runs of 0.3.0.

The others were judged once each, and waited a second at most. Limits are in brackets.

| Scenario | Holds | Misses |
| --- | --- | --- |
| `deployed-memory` | p99.9 14.7 (15), stall 27 (40), 6.9 copies (7) | 8.3 cores (8) |
| `deployed-power` | p99.9 126 (130), rejoin 758 (2,000) | stall 161 (150) |
| `deployed-small-groups` | median 4.2 (5), p99.9 12.3 (15) | 11.1 cores (8) |
| `deployed-loss` | p99.9 16.9 (25), and no view change | |
| `deployed-slow-disk` | p99.9 22.0 (40), and no view change | |
| `deployed-lossy-member` | stall 444 (750), p99 145 (600), two views | |
| `fleet-peak` | p99 14.0 (15), p99.9 23.0 (30) | stall 83 (60), 27.9 cores (20) |

**`fleet-peak` is dearer than in 0.2.0**, which took 26.3 cores on another host. A profile on a starved host was flat: half of it was the kernel, whose largest parts were wake-ups, and no function of ours had 1%. Nothing was done about it.
The rest of `judge harder`, including `hot-churn` and `hot-400k`, was not run.

## The yardsticks

These use the lab's own emulator, and no TLS. The bare program ran for 15 s with no faults and a beat of 1 ms. JGroups has its default stack, and is timed only to delivery: for 10 s, and then for 8 s with a kill.

| | on a calm host | cores | three earlier runs, on a starved host |
| --- | --- | --- | --- |
| bare, durable | 5.4, 14, 25 | 6.5 | p99.9 of 3,801, 100 and 143 |
| bare, in memory | 4.9, 18, 34 | 2.7 | 18,612, 98 and 106 |
| JGroups | 14, 389, 745 | 23.9 | 4,260, 1,786 and 3,637 |
| JGroups with a kill | 17, 877, 1,130, and a view after 3,238 | 22.2 | 1,819, 2,195 and 2,916 |

The starved runs waited 166 to 717 s for their host, and say nothing of either program. Four shorter ones with beats of 0.5 and 2 ms are as worthless.

- **The bare program is a floor for the median and for CPU, but not for the tail.** It has half our median, on under half the cores. It uses TCP alone, so it waits for each lost packet, which our datagrams' parity mends.
- **JGroups' figures are those of an overloaded machine.** It filled its 24 cores and sent 509 MB a second between zones, and the emulator was 22 ms late at p99. With a machine for each member it would do better.
