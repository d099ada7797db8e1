# Senders keep a shared root while load slows its waves

**The problem.** On machines of one core, [one copy of the fleet collapsed](2027-01-08-ten-tidewells.md), and over 1% of its sends waited a minute. That entry has the questions that these machines were borrowed for.
Times are in ms, and a pair is p50 / p99 to stable. Frames are those that a machine writes in a second.

## What each change gains

These are runs of 30 s on 100 machines of one core, in this order, with [a patch of knobs and counters](2027-01-08-starved-waves-knobs.patch). Every promise held in each.

- **B**: a sender goes on sharing a root for ten times its lateness.
- **C**: lateness may add 500 ms to the wait for a wave, where it could add 50.
- **Slack**: waves and posts are spaced by the lateness, up to 100 ms.
- **Quiet**: probes come half as often under load, pings rest, and only a member with a suspect asks everyone.
- **Trees**: a late root does not write to everyone itself.

| change | stable | evicted | data frames | of them, own waves in a view above three | control frames | median machine idle |
| --- | --- | --- | --- | --- | --- | --- |
| none | 225 / 22,020 | 55 | 1,781 | 356 | 1,242 | 8% |
| B, C, slack, quiet | 145 / 3,867 | 21 | 1,249 | 24 | 848 | 24% |
| B, C, quiet | 141 / 6,095 | 11 | 1,314 | 21 | 823 | 22% |
| B, C, slack | 145 / 4,162 | 15 | 1,138 | 14 | 1,176 | 21% |
| **B, C** | 158 / 5,439 | 24 | 1,186 | 20 | 1,271 | 19% |
| none | 236 / 20,185 | 62 | 1,731 | 375 | 1,331 | 4% |
| B, C, slack, trees | 168 / 4,260 | 11 | 1,117 | 8 | 1,193 | 22% |
| B, C, trees | 186 / 4,850 | 17 | 1,151 | 20 | 1,442 | 14% |
| all, with twice the slack | 152 / 2,851 | 7 | 1,163 | 20 | 886 | 25% |
| C | 213 / 22,544 | 73 | 1,391 | 167 | 1,523 | 8% |
| B | 190 / 20,709 | 46 | 1,453 | 187 | 1,384 | 12% |
| C, and B three times as long | 190 / 9,568 | 51 | 1,053 | 19 | 1,664 | 14% |

**I had blamed the control frames, and they are the smaller part.** A sender has two ways to become its own root, and either one keeps the collapse going. So B and C each gain nothing in the tail, and together they gain four times.
The other three gain up to two times more when all are on. They are three new rules, and quiet changes how soon a failure is found, so they stay in the patch.

## Two mistakes that the simulator found

Both were in seeds with `--members 11`, where a paused member held up a send for over 180 ms. The 6,000 other seeds that I ran showed neither.

1. **58000213.** Lateness takes seconds to be forgotten, so C kept senders on a paused root long after a stall. Now it adds over 50 ms only as far as eight of the majority's round trips.
2. **58000521.** B added its time to a count that never falls below the present. So with 2.4 ms of lateness even a lone sender took itself for a crowd, as it does in every row above. Now B stretches only a crowd that there was.

## Old and new in turn

These are runs of 90 s on another 100 machines, in this order. Five machines lost power for 12 s in each. A fifth run was ended as it began, to make room for the next build.

| build | stable | p99.9 | sends that became stable | evicted | slowest view after the cut | slowest rejoin |
| --- | --- | --- | --- | --- | --- | --- |
| B, C | 158 / 4,522 | 6,750 | 99.8% | 40 | 2,041 | 18,113 |
| old | 221 / 58,196 | 77,595 | 98.8% | 115 | 2,931 | 14,042 |
| B, C | 180 / 5,505 | 11,010 | 99.6% | 44 | 2,895 | 65,846 |
| old | 242 / 57,147 | 75,497 | 98.4% | 108 | 4,302 | 52,945 |
| with the first mended | 168 / 4,784 | 8,258 | 99.6% | 49 | 2,237 | 65,574 |
| old | 223 / 16,777 | 44,040 | 96.0% | 125 | 2,109 | 9,007 |
| with the first mended | 166 / 5,767 | 10,879 | 99.6% | 51 | 2,910 | 7,153 |
| **with both mended** | 164 / 8,913 | 17,039 | 97.6% | 74 | 2,620 | 6,754, and one member was missing at the end |
| **the same** | 168 / 6,619 | 12,976 | 99.7% | 55 | 2,132 | 19,880 |

The second mistake had helped a little on these machines. They are still too small for the load, so I did not spend 350 core-hours on the thousand again.

**The lab's check failed in the last run**, and held in the rest. A send seemed to be reported stable 100.7 ms before one delivery, and the judge allows 100 for clocks.
Two minutes later `viewsync-lab paths` found the sender's clock 108.1 ms behind the receiver's, to within 0.8. I had again not set the clocks first.

The two clusters cost 86 core-hours. Nine of those were wasted, waiting for a build.

## What it costs on one machine

`judge works fleet-peak` and `judge fast hot-churn` ran three times each on 32 cores, in turn with the build before, and all twelve held.
The pair took 2,969 to 2,998 s of CPU with the change, and 2,908 to 3,034 without. The vCPUs waited 27, 5 and 2 s for their host with it, and 5, 94 and 4 without.

[The last check](2027-01-08-the-last-check.md) saw writers slowed early in a distant join, in 3 runs of 10 with this change and in none without.
With the data in memory, four cores each and the builds in turn, they kept their whole rate in 13 runs of 13 with it, and in 11 of 11 without. One more run of the old build failed in its set-up. A cost that shows only on a disk is not ruled out.
