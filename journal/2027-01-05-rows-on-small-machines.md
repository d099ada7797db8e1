# Hubs, rows and the tick, on 40 small machines

**The problem.** Loopback had favoured a tree that real machines then could not carry. So the new spreading ran on 40 one-core machines before its constants were fixed.
All runs were on one set, within 45 minutes, with TLS. [docs/machines.md](../docs/machines.md) has the last three and the verdict.

| question | answer |
| --- | --- |
| Do senders choose the rows by themselves? | Yes. In the first run, whose log was read second by second, all 40 turned in the first second of traffic, and none went back before it ended. |
| Rows or hubs? | Rows. Committed p99 was 20 to 28 ms against 41, and stable p50 20 to 24 against 30, on less CPU. Held to the hubs, senders left them for a stall 1,400 times a run. |
| Should a member nap between passes? | Yes. Without naps committed p99 was 37, and stable p50 32, on 6.9 cores against 4.8. |
| What part of the round trip should the rows' tick be? | 0.8 had the best stable p50: 18, against 20 to 25 at 0.9, 18 or 19 at 0.7 and 21 at 0.6. It takes 8% more CPU than 0.9. The tails cannot tell them apart. The product has 7/8, for hubs and rows alike. |
| Does the new failure detector cost anything? | Nothing that shows. Side by side at 0.8, stable p50 was 30 and 32 with it (d4961cd), and 30 and 33 at cc5d4ae. |

**What got worse.** While the machines were fast, the earlier design had half the median to stable: 10 and 11 against 23 and 24. Its p99 was 48 and 76 against 82 and 83. Once they had slowed, it had 26 and 133 against 37 to 42 and 78 to 119.
That is three runs of each at most, and the tails of one binary vary twofold.

**The limit on stable's p99 is narrowly missed.** Against the floor's next mesh run, the eight whole runs with default settings were at 1.37 (15ed47c), 1.15 and 1.17 (0165cd0), 1.63 and 1.55 (8becb61), and 1.15, 1.54 and 1.51 (ff5b363). A quiet second's slowest send takes 35 to 65 ms on fast machines, and the p99 is
set by stalls of about 100 ms, which the floor's maxima show too. The floor has no kills, whose stalls last as long. Why ours suffers more from the rest was not traced.

**A wrong guess.** When the median rose from 18 to 27, the new detector looked guilty. The older binary had slowed just as much: the machines had changed.

## Every run

They are in order. Runs in bold are the whole of `hot-churn`; the library's others have its load and no faults. "Tick" is the rows' part of the round trip, which was otherwise 0.9 until ff5b363. The short runs had 0.85 for hubs.
The switches for these trials were environment variables, which those commits still have. Times are p50 / p99 / p99.9 / max, in ms.

No healthy member was evicted in any run, and no promise was broken. Relays were used once, for two paths, in the second-last short run of cc5d4ae.
Two series were stopped early to make way for newer code, and the run then under way in each was not read.

| what | s | committed, or held by a majority | stable | cores |
| --- | --- | --- | --- | --- |
| cc5d4ae | 15 | 14 / 23 / 38 / 126 | 24 / 83 / 118 / 135 | 4.7 |
| cc5d4ae, always rows | 15 | 13 / 20 / 28 / 109 | 20 / 59 / 98 / 124 | 4.8 |
| cc5d4ae, hubs | 15 | 17 / 41 / 56 / 77 | 30 / 68 / 83 / 146 | 5.6 |
| the floor, `mesh@10000n` | 15 | 15 / 25 / 34 / 96 | 26 / 43 / 82 / 103 | 1.3 |
| the earlier design, 20cf238 | 15 |  | 11 / 76 / 128 / 149 | 5.0 |
| cc5d4ae, always rows, tick 0.8 | 15 | 12 / 19 / 27 / 130 | 18 / 51 / 121 / 166 | 5.2 |
| cc5d4ae, always rows, no naps | 15 | 9 / 37 / 50 / 145 | 32 / 106 / 152 / 192 | 6.9 |
| the floor, `tree:4@2000n` | 15 |  | 23 / 63 / 108 / 163 | 1.0 |
| the bare prototype | 15 | 10 / 16 / 40 / 124 | 16 / 58 / 110 / 132 | 1.6 |
| cc5d4ae | 15 | 14 / 24 / 57 / 146 | 23 / 82 / 133 / 162 | 4.9 |
| cc5d4ae, always rows | 15 | 14 / 28 / 85 / 199 | 24 / 112 / 203 / 293 | 4.8 |
| cc5d4ae, hubs | 15 | 18 / 41 / 55 / 149 | 31 / 79 / 139 / 172 | 5.8 |
| the floor, `mesh@10000n` | 15 | 15 / 21 / 32 / 88 | 26 / 52 / 78 / 93 | 1.3 |
| the earlier design, 20cf238 | 15 |  | 10 / 48 / 87 / 109 | 5.1 |
| cc5d4ae, always rows, tick 0.8 | 15 | 12 / 20 / 59 / 166 | 18 / 116 / 156 / 186 | 5.2 |
| cc5d4ae, always rows, no naps | 15 | 9 / 36 / 130 / 199 | 32 / 123 / 213 / 242 | 6.9 |
| cc5d4ae, tick 0.7 | 15 | 11 / 24 / 40 / 128 | 18 / 81 / 118 / 146 | 5.4 |
| cc5d4ae, tick 0.8 | 15 | 12 / 18 / 25 / 125 | 18 / 63 / 124 / 159 | 5.2 |
| the floor, `mesh@10000n` | 15 | 15 / 21 / 33 / 125 | 26 / 71 / 120 / 146 | 1.3 |
| cc5d4ae, tick 0.6 | 15 | 10 / 30 / 44 / 123 | 21 / 72 / 105 / 138 | 5.8 |
| cc5d4ae, tick 0.9 | 15 | 15 / 25 / 39 / 182 | 25 / 127 / 190 / 221 | 4.9 |
| cc5d4ae, tick 0.7 | 15 | 12 / 19 / 27 / 73 | 19 / 42 / 68 / 86 | 5.6 |
| the floor, `tree:4@2000n` | 15 |  | 28 / 144 / 226 / 281 | 1.1 |
| **15ed47c** | 75 | 16 / 28 / 56 / 157 | 27 / 89 / 131 / 174 | 5.0 |
| **0165cd0** | 75 | 16 / 31 / 56 / 161 | 26 / 75 / 114 / 161 | 5.1 |
| the floor, `mesh@10000n` | 30 | 16 / 31 / 49 / 115 | 27 / 65 / 107 / 142 | 1.5 |
| **0165cd0, tick 0.8** | 75 | 16 / 31 / 78 / 160 | 27 / 97 / 150 / 196 | 5.5 |
| the floor, `tree:3@1000` | 30 |  | 26 / 100 / 151 / 189 | 3.9 |
| **0165cd0** | 75 | 20 / 33 / 76 / 166 | 33 / 104 / 147 / 270 | 5.1 |
| the floor, `mesh@10000n` | 30 | 16 / 31 / 55 / 151 | 27 / 89 / 132 / 157 | 1.5 |
| **0165cd0, tick 0.8** | 75 | 16 / 29 / 55 / 155 | 28 / 86 / 129 / 167 | 5.5 |
| the floor, `tree:4@2000n` | 30 |  | 33 / 102 / 144 / 183 | 1.3 |
| d4961cd, tick 0.8 | 15 | 18 / 28 / 41 / 142 | 30 / 86 / 116 / 142 | 5.5 |
| cc5d4ae, tick 0.8 | 15 | 18 / 32 / 52 / 136 | 30 / 94 / 147 / 194 | 5.4 |
| d4961cd | 15 | 20 / 36 / 54 / 119 | 37 / 78 / 119 / 146 | 4.9 |
| d4961cd, tick 0.8 | 15 | 18 / 33 / 55 / 123 | 32 / 84 / 108 / 164 | 5.4 |
| cc5d4ae, tick 0.8 | 15 | 18 / 31 / 65 / 255 | 33 / 170 / 227 / 286 | 5.4 |
| d4961cd | 15 | 22 / 45 / 84 / 169 | 42 / 119 / 158 / 203 | 4.9 |
| the earlier design, 20cf238 | 15 |  | 26 / 133 / 174 / 201 | 4.6 |
| **8becb61** | 75 | 22 / 41 / 67 / 168 | 37 / 104 / 152 / 256 | 5.0 |
| the floor, `mesh@10000n` | 30 | 16 / 31 / 43 / 140 | 27 / 64 / 116 / 144 | 1.5 |
| **8becb61** | 75 | 20 / 35 / 90 / 159 | 35 / 113 / 211 / 284 | 5.0 |
| the floor, `mesh@10000n` | 30 | 16 / 32 / 52 / 146 | 28 / 73 / 131 / 177 | 1.5 |
| **ff5b363** | 75 | 19 / 35 / 63 / 178 | 31 / 92 / 139 / 185 | 5.2 |
| the floor, `mesh@10000n` | 30 | 16 / 32 / 54 / 159 | 28 / 80 / 134 / 187 | 1.5 |
| the floor, `tree:4@2000n` | 30 |  | 34 / 122 / 159 / 230 | 1.3 |
| **ff5b363** | 75 | 19 / 33 / 56 / 156 | 33 / 91 / 137 / 235 | 5.2 |
| the floor, `mesh@10000n` | 30 | 16 / 29 / 38 / 114 | 26 / 59 / 101 / 136 | 1.5 |
| the floor, `tree:3@1000` | 30 |  | 22 / 76 / 109 / 151 | 4.0 |
| **ff5b363** | 75 | 17 / 34 / 66 / 154 | 29 / 102 / 145 / 204 | 5.2 |
| the floor, `mesh@10000n` | 30 | 16 / 29 / 43 / 136 | 26 / 68 / 117 / 146 | 1.5 |

## What the manual said of the first release

**These figures are the first release's.** `hot-churn` ran on 40 machines of one core, with TLS and default settings. That is 80,000 msg/s in one group
of 40, which loses or regains a member every 20 s. [The lab's guide](../docs/lab.md#on-many-machines) says how. No promise was broken, and every send had an outcome.

[The floor](../bench/README.md#the-floor) is a bare program with no faults, no TLS and no fault tolerance, and with even senders and sizes. Its best plan here is `mesh@10000n`, in which
everyone writes to everyone each 10 ms. It ran for 30 s after each run of 75 s. Times are in ms from the scheduled send.

| run | stable p50 | **stable p99** | stable p99.9 | committed p50 | committed p99 | **committed p99.9** | longest stall | healthy evicted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [first](results/machines-40-rows-1.json) | 30 | **92** | 133 | 18 | 32 | **61** | 127 | 0 |
| the floor | 26 | 93 | 151 | 16 | 30 | 45 | | |
| [second](results/machines-40-rows-2.json) | 28 | **103** | 160 | 16 | 28 | **58** | 180 | 0 |
| the floor | 26 | 57 | 100 | 16 | 28 | 39 | | |
| [third](results/machines-40-rows-3.json) | 26 | **90** | 150 | 16 | 27 | **54** | 164 | 0 |
| the floor | 27 | 73 | 109 | 16 | 31 | 55 | | |

The floor's own runs differ, so the verdict depends on which of them is taken:

| limit | against the floor's median run | against its best run |
| --- | --- | --- |
| stable p99 within 1.5x | 1.26, 1.41 and 1.23: met | **1.61, 1.81 and 1.58**: missed each time |
| committed p99.9 within 2x | 1.4, 1.3 and 1.2: met | 1.6, 1.5 and 1.4: met |

A kill is answered by a new view in 118 to 141 ms, and a restarted server sends again after 386 to 413 ms. A server takes 0.13 cores and 24 MiB.
No path died in these runs, so they do not test the relays; `dead-paths` does that on one machine.

![p99.9 to stable in each second of the three runs](results/machines-40-rows.svg)

[The journal](2027-01-05-rows-on-small-machines.md) lists the alternatives that ran on such machines, and [every other run of the present design](2027-01-05-waves.md#on-40-machines).

### Measured only with an earlier design

**These figures are not of the present code.** That design moved chunks in rounds, had no relays, and evicted a member for a broken link.
[Its runs](machines-with-trees.md) are in the journal, with those that failed. None broke a promise in the lab's checks.

| run | stable p50 and p99, in ms | healthy members evicted |
| --- | --- | --- |
| `hot-churn` on 40 machines, with 1% loss and 5 ms of jitter | 75 and 1,409 in the worst of five runs | 1 in each of two runs |
| `hot-churn` on two sites 30 ms apart, cut twice | 92, and about 130 in a quiet second | 1, as a cut healed |
| `fleet-peak`: 600 servers on 100 machines | 27 and 160 | 1 |
| three such fleets on 300 machines, 15 of which lose power | 40 and 211 | 1, and 29 while starting and warming up |

1,000 machines could not be had, so `tenfold` has never run at its size.
