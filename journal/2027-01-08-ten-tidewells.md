# Does a server cost the same in a fleet of 6,000?

## The question, written before any machine was borrowed

`tenfold` is 6,000 servers in 1,500 groups, at 800,000 messages a second. A tenth of it already takes 26 of one machine's 32 cores, so one machine cannot run it.

1. Are CPU and memory for each server within 1.25 times those of one fleet?
2. After 5% of the machines lose power at once, does every group that keeps a majority have a view within 5 s?

The density asked for is six servers to a machine of one core, so it takes 1,000 machines. This design has never run at that density. So one copy runs first on 100 machines, where a failure is cheap.
Sets of machines differ, so the one fleet that the ten are compared with runs again on 100 of the 1,000.

## One copy on 100 machines

The build was b8bb7256. Every promise held, and after five machines lost power the slowest view took 2.8 s. But **155 healthy members were evicted**, 2% of the sends were refused, and the median send took 236 ms.
The hosts took 28% of the median core. On the machine that I watched, the tunnels took 40% and the six servers 17%. The evictions were for lagging, and four machines had nearly half of them.

The first release ran next on the same machines, and made 12% of its sends stable. Its groups had under half a minute to form and many did not, so that is no fair comparison. The design before that had carried this load, on machines whose hosts took less.

## Second question: does a beat that follows lateness keep one copy alive?

The first copy collapsed, since packets are dear on these machines. They are not on loopback, so only 100 such machines can compare the cures.

These are runs of 30 s on a second set, in this order, with [a patch of knobs and counters](2027-01-08-ten-tidewells-knobs.patch). Frames are those that a machine writes in a second.

| change | p50, ms | evicted | data frames | of them, waves of a sender that is its own root in a view above three | control frames |
| --- | --- | --- | --- | --- | --- |
| none | 410 | 89 | | | |
| A: the beat grows with lateness, by up to 64 ms | 373 | 78 | | | |
| A, with trees in place of stars | 365 | 84 | | | |
| the same, with sends that ride on answers | 373 | 78 | | | |
| none; void, since it started late | | | | | |
| B and C: no cap on the wait for a wave's answer | 266 | 72 | 962 | 14 | 1,369 |
| A with trees, B and C | 291 | 55 | 845 | 11 | 1,323 |
| none | 385 | 99 | 1,561 | 372 | 1,260 |
| B: a sender goes on sharing a root for ten times its lateness | 311 | 86 | 1,258 | 142 | 1,248 |
| none, at a quarter of the rate | 182 | 31 | 1,349 | 298 | 967 |

**My guess was wrong: the beat alone changed nothing.** The counters showed two other things that feed on a shortage.

- When waves come over 72 ms apart, a sender concludes that it is alone, and begins waves of its own. B and C stop that, and save 38% of the data frames.
- Pings and the detector's questions are as many as the data frames, even at a quarter of the rate. Nothing here touches them, and they are the next thing to try.

No variant gave the slowest machines any idle time, each is one run, and each changes timing throughout the protocol. So none went into the release.

## Ten copies on 1,000 machines

The build was again b8bb7256. [The manual](../docs/machines.md) has the table, and [the report](results/machines-1000.txt) every objection. The machines took 12 minutes to start, had no dead path, and lost 29% of the median core to their hosts.
That is as on the first set, so I compared with that run, and did not repeat it as I had planned.

1. CPU was 0.96 times one fleet's for each server, and memory 0.99 times. Both runs were saturated, so the CPU could hardly have grown. The larger did 4% less work for each server, and evicted 1.3 times as many.
2. After 50 machines lost power, the median group had its view in 0.96 s. **Four of 336 missed the five seconds**, with 5.2, 5.5, 6.2 and 8.4. All four have 40 members. Eleven groups lost their majority, refused within 0.6 s, and were back 1.2 s after their machines.

**The lab's verdict was that promises were broken, at least 35 times**, since it lists three at most for each promise and group. I did not change the judge, or merge again with looser bounds. This is my own reading of the objections.

| objection | count | what it was |
| --- | --- | --- |
| `stable-not-early` | 5 | All were reported by two machines, 111 to 142 ms before a delivery elsewhere. Minutes later `viewsync-lab paths` found those two clocks the slowest of the thousand, at 125 and 86 ms behind. For each pair of machines the clocks differed by more than the gap: 156 against 133, 157 against 142, 126 against 115, 119 against 117, and 154 against 111. The judge allows 100. I should have measured the clocks first, as the lab's guide says |
| `same-deliveries` | 18 | Each is in the last view of a copy's busiest group, installed under 4 s before the servers were ended. The members' runs of messages begin at the same number, and the slower had not finished. No member installed a later view before the end |
| `no-lost-sends` | 12 | The busiest groups of eight copies had not drained their backlogs when the run ended, 10 s after the last send was due |

A reviewer found this reading plausible, and checked the clocks. The five early reports stand for 188 sampled deliveries, of which only those five were traced.

The rehearsal also found a mistake in the lab: the seconds that an outside fault held were written off for stable sends, and not for committed ones. That is mended.

The three clusters cost 417 core-hours, of which 235 went on starting the thousand.

## Third question: with fewer control frames too, does one copy fit on 100 machines?

This was written before the machines were borrowed. The trials above left the control frames alone, and did not say which they were. The answer depends on what a packet costs, so it needs the same 100 machines of one core.

The last question for 100 machines was whether the chosen build, timed in turn with the old, also changes views in time after a power cut. [The next entry](2027-01-08-starved-waves.md) has both answers.
