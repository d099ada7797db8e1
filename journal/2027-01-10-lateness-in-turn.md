# The cures for lateness, in turn with 0.4.0

These are three runs each of 73ef9f96 and f6bbbdf4, in turn, on 32 cores with link-time optimisation. The new build lacks three later cures, of a slow disk's checkpoint, of reordering and of a relay's own post.
[The manual](../docs/performance.md) has the tables, and [the results](results/lateness-in-turn.txt) every figure. No promise was broken in any of the 42 runs. Times are in ms.

| | 0.4.0 | new | target | |
| --- | --- | --- | --- | --- |
| Runs of six on uneven machines that evicted a healthy member | 3 | 0 | 0 | met |
| Copies that cross between zones there | 7.7 to 9.3 | 6.0 | 7 | met |
| Their median | 27 to 29 | 25 to 26 | 22 | **missed** |
| Their p99.9 | 111 to never | 96 to 120 | 90 | **missed** |
| Narrow links, median | 12.3 to 14.2 | 11.1 to 12.8 | 11 | **missed** |
| Narrow links, p99.9 | 38 to 59 | 29 to 46 | 30 | **missed** in five runs of six |
| `deployed-churn`, median | 10.4, 9.9, 10.4 | 9.5, 9.6, 9.3 | 7.5 | **missed** |
| Its p99.9 | 25.1, 23.6, 22.5 | 21.5, 25.3, 24.8 | 15 | **missed, and no gain shows** |
| Its cores | 14.9, 14.7, 14.8 | 15.4, 14.9, 15.2 | 14 | **missed, and worse** |
| `deployed-power`, stall | 169, 148, 126 | 134, 126, 142 | 150 | met |
| `hiccups`, p99.9 to committed | 13.2, 12.9, 12.5 | 6.0, 6.0, 6.5 | as in 0.3.0 | met, by [its own runs](2027-01-10-leaving-a-paused-root.md) |

**The main figure did not move.** The host withheld 3 to 37 CPU-seconds from those six runs, and their p99.9 does not follow that. [One earlier pair](2027-01-10-the-calm-figure.md), on a calm host and before the changes to roots, gave 20.5 and 18.2.
So either that gain was luck, or a later change undid it. [The gate](2027-01-10-a-gate-that-asks-its-neighbours.md) saved 3 ms of each change of view in short runs, and I had expected about as much here.
The first thing to look at is the changes of view at full size: a sender now waits 50 ms for a new view's root, and the gate asks nobody under pressure. That is a guess, and was not traced.

[Where the time goes](2027-01-10-the-calm-figure.md#where-the-time-goes), before and after, is from that earlier pair.
