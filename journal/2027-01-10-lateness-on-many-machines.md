# Lateness on many machines

## The questions, written before any machine was borrowed

The cures for lateness were made on one machine, which can freeze a process but cannot slow its kernel, make packets dear, or stall forty hosts apart.

1. **On 40 machines of four cores, does `deployed-churn` evict nobody, and stay within twice that sitting's limit?** 0.4.0 evicted healthy members there in eight runs of nine. A member to a machine needs 40.
2. **On 100, is the cache's tail within twice the bare servers', with default settings?** 0.4.0's was 3.7 times. Groups of 40 at six servers to a machine need 100, and the buyers need eight more.

In both, 0.4.0 runs in turn with the new build on the same machines, and every machine times a bare echo and a sync throughout.

The first sitting left two trades that one machine cannot price, so a second asks: **should a chronically late server go back from datagrams to TCP, and should a late root's waves be closer?**

0.4.0 had link-time optimisation, and the new builds had none, which costs them about a tenth more CPU. Triples are p50, p99 and p99.9 in ms, in the order in which they ran.

## Forty machines

**Every promise held in every run.** They were in three sites that lost 0.1% of packets, which could be of 60,000 bytes. The limit for a moment is the largest echo plus sync among the 40, and one more echo, [as before](2027-01-10-the-main-job-on-40-machines.md#beside-the-limit). It is taken under each run's own load, so it errs high. Evictions include the warm-up.

**A slow sitting.** The median machine lost 10 to 22% of its time to its host, and the worst 55 to 60%. These are 20 s with no faults. The new build is 115b5ffe with the first form of the chronic state, and has none of the changes to roots.

| | to stable | median to committed | limit | evicted | refused | thousand packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 287, 5,767, never | 82 | 62, 152, 178 | **6** | 58,508 | 213 |
| new | 111, 295, 360 | 58 | 59, 168, 266 | 0 | 0 | 154 |
| 0.4.0 | 172, 2,818, never | 69 | 63, 143, 192 | **3** | 55,297 | 214 |
| new | 129, 471, 549 | 69 | 56, 272, 280 | 0 | 0 | 120 |

0.4.0's first two figures are of the sends that became stable. It also evicted four and two as it started, and went around about a hundred paths in each run, against 2 and 16.
In the last run the busiest sender of packets, which I take for the root, had 44% of its time stolen and 14% idle, and sent 29,600 a second where a leaf sent 900.

**A calm sitting**, with 2% and 20 to 37% stolen. The new build is 2ff7c5cc. The first two are the whole of `deployed-churn`, and the rest 20 s with no faults and [these knobs](patches/forty-machines-knobs.patch). Nobody was evicted, and nothing refused.

| | to stable | longest stall | limit | cores | thousand packets |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, `deployed-churn` | 19, 51, 186 | 239 | 9, 30, 47 | 12.8 | 112 |
| **new, `deployed-churn`** | 22, 54, 79 | 114 | 12, 40, 54 | 13.3 | 116 |
| new | 26, 72, 93 | 83 | 14, 30, 35 | 14.0 | 112 |
| a chronic server goes back to TCP | 29, 78, 91 | 59 | 12, 36, 51 | 13.0 | 89 |
| and lateness adds at most 2 to a beat, not 16 | 23, 68, 88 | 77 | 12, 30, 60 | 13.3 | 113 |
| new | 25, 50, 99 | 80 | 14, 55, 68 | 13.3 | 116 |
| back to TCP | 26, 92, 205 | 122 | 14, 42, 47 | 13.1 | 103 |
| and at most 2 | 27, 62, 76 | 56 | 15, 55, 76 | 13.2 | 115 |

**The answer to the first question is yes for evictions, and about yes for time.** The one whole run took 1.8, 1.4 and 1.5 times its limit. The four short runs with default settings took 1.8 to 2.3 at the median, and 1.4 to 2.7 at p99.9. The whole scenario has not run in a slow sitting, or three times.

**Neither knob was taken.** Only two or three servers were chronic in that sitting, so it could hardly price them. Going back to TCP saved packets and did not shorten the tail.

## A hundred machines

[The on-sale](2027-01-10-pacing-by-the-members.md) ran for 20 s at a time, on machines of two cores with packets of 1,500 bytes. Of the protocol's cures, the new build lacks only the last three, of a slow disk's checkpoint, of reordering and of a relay's own post. No seat was lost or sold twice in the five runs whose verdicts I read.

| | all requests | p99.9 in groups of 3 | in groups of 40 | cores |
| --- | --- | --- | --- | --- |
| new | 46, 415, 592 | 127 | 100, 480, 646 | 37.1 |
| bare servers | 27, 93, 122 | 77 | 38, 101, 127 | 9.7 |
| 0.4.0 | 39, 236, 334 | 155 | 72, 264, 361 | 34.4 |
| new | 49, 484, 668 | 150 | 113, 540, 724 | 37.2 |
| bare servers | 35, 219, 524 | 148 | 55, 377, 538 | 9.3 |
| 0.4.0 | 55, 787, 1,583 | 442 | 134, 909, 1,659 | 33.9 |
| new | 47, 374, 502 | 179 | 94, 418, 525 | 37.2 |
| bare servers | 33, 156, 269 | 109 | 54, 173, 265 | 9.2 |

**The answer to the second is no.** The median run's p99.9 is 2.2 times the bare servers', and its p99 2.7 times. It lies between 0.4.0's two runs, so no gain is shown either. Groups of three are within the target, and the tail is all in the groups of 40.

**I lost the rest.** Seven more runs had link-time optimisation, and two of them [no chronic state](patches/hundred-machines-knobs.patch), to tell what each is worth. The echoes' records had outgrown what could be fetched from a machine, and I gave the machines back before I had read that the fetch had failed. The counts of evictions and packets for the runs above went with them. So the chronic state still has no measured gain of its own.

The three sittings cost 150 core-hours, of which about 40 were wasted so. [The scripts](results/many-machines) take each machine's index, and folders for its data and results.
