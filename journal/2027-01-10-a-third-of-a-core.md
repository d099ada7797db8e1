# Six servers to a core, with a third of it spare

## The question, written before any machine was borrowed

[The last run at this density](2027-01-08-starved-waves.md) filled its machines and evicted 55 to 74 healthy members. The detector, the waves and the flush have all changed since.
**Does one copy of `tenfold` pass on 100 machines of one core, at a load that leaves a third of each core spare?** To pass, it must break no promise, evict no healthy member, and give every group that keeps a majority a view within 5 s after five machines lose power.
If it fails, which one rule cures it? The run on 1,000 machines waits for a pass.

One machine cannot say, since a packet costs it almost nothing and its servers all stall together. A group of 40 needs 40 machines, and 600 servers at this density need 100.

## The answer is no

The build was d0918d9b, with TLS. The load is 2,000 sends a second, a fortieth of the scenario's. Each run warmed up for 30 s, measured 90, and drained. Five machines were silenced and lost power for 12 s.
The clocks were measured first: they had drifted up to 58 ms apart in 20 minutes, and were set to within 2. Times are in ms, and each column is one run, in this order.

| | default settings | `evict_after_ms = 1000` | remembering lateness for ten minutes |
| --- | --- | --- | --- |
| promises broken | 0 | 0 | 0 |
| **healthy members evicted**, and before the warm-up | **17**, 12 | **3**, 0 | **6**, 0 |
| slowest view of the 36 groups that kept a majority | 1,878 | 2,209 | 2,459 |
| p50, p99 and p99.9 to stable | 25, 795, 1,688 | 33, 967, 1,851 | 45, 1,343, 2,261 |
| cores and median MiB for each server | 0.018, 32 | 0.017, 32 | 0.021, 32 |
| idle: median machine, tenth worst, worst | 55%, 35%, 16% | 55%, 33%, 11% | 56%, 30%, 8% |

So the thousand machines were not started. **No load left a third of *every* core spare.** At 500 sends a second the worst machine still had 17%, since its host took over half. Nine machines in ten have a third at 2,000.

## Why

A machine's packets stop for 200 to 1,000 ms, with or without load. Bare UDP echoes show it, and so does the same machine's disk. The median server has seen no lateness at all before that, so it waits the default 200 ms.
Until the packets come, that machine looks exactly like one without power, and `deployed-power` wants that one gone within 150 ms. Fifteen of the 17 were in groups of nine or fewer, whose members have the least to learn from.

**A lighter load can make it worse.** Patience is earned by lateness, and is halved each second.

These are runs of 33 s with no faults, in this order, with [a patch of knobs and counters](results/2027-01-10-pacing-knobs.patch). Every promise held in each. Frames are all that the servers wrote in a second.

| sends a second | change | p50, p99 | evicted, and before the warm-up | frames | idle: median, tenth worst |
| --- | --- | --- | --- | --- | --- |
| 80,000 | none | 315, 20,709 | 23, 2 | 219,000 | 5%, 1% |
| 8,000 | none | 91, 696 | 0, 0 | 148,000 | 31%, 14% |
| 2,000 | none | 38, 664 | 7, 3 | 109,000 | 49%, 24% |
| 8,000 | Memory: lateness halves in 10 s | 47, 385 | 5, 0 | 128,000 | 42%, 21% |
| 8,000 | Pace: waves and posts are as far apart as the latest member is late, up to 64 ms | 75, 549 | 8, 7 | 101,000 | 52%, 27% |
| 8,000 | Plain TCP: the kernel's own timers, and acknowledgements always delayed | 60, 487 | 5, 1 | 158,000 | 35%, 17% |
| 8,000 | those three, with a pace of up to 32 ms, and fewer pings | 57, 369 | 0, 0 | 81,000 | 55%, 31% |
| 8,000 | `evict_after_ms = 500` | 114, 893 | 1, 0 | 192,000 | 29%, 12% |
| 8,000 | `evict_after_ms = 1000` | 80, 565 | 0, 0 | 141,000 | 33%, 18% |
| 500 | none | 35, 721 | 15, 7 | 83,000 | 58%, 32% |
| 8,000 | Long: lateness halves in 30 s, a pause earns six times itself for a minute, and no machine is taken for dead | 62, 504 | 0, 0 | 123,000 | 39%, 16% |
| 8,000 | no machine is taken for dead | 70, 852 | 6, 2 | 152,000 | 37%, 16% |
| 2,000 | being 5 ms late three times earns the longest timeout for a minute | 22, 266 | 3, 7 | 88,000 | 57%, 36% |
| 500 | being 2 ms late twice does | 19, 508 | 0, 0 | 45,000 | 71%, 47% |
| 500 | Long, but machines are taken for dead while nobody is late | 17, 203 | 2, 0 | 44,000 | 72%, 47% |

- **Short runs misled me.** Five of them evicted nobody, and one of those had no change. The two cures that I then ran in full both failed.
- **The one rule was: a server that has once been 2 ms late keeps the longest timeout, 1.5 s, for ten minutes.** It is the third column above. It still lost six members, on the two machines with the least room, four of them for lagging.
  Nine servers in ten are that late as they start, so it is in effect a default of 1.5 s. That would cost a healthy fleet its quick recovery from a power cut, and it was not taken.
- **The mean lateness of timers is no sign of a machine that will stall**, though I had hoped so. It is 0.3 ms at the median, which is below what counts as load.
- **The rule for dead machines is not the cause**, though it was wrong 1,200 to 2,800 times in a run. Each server turns it off after its first mistake, and as many were evicted without it.
- **Half the frames of a light load are questions**: pings, probes, alarms and salvage. A memory of lateness halves the frames at 500 sends a second.

## Where the time goes

This is the run with default settings. Times are in seconds.

| phase | of | half | 90% | the last | limit |
| --- | --- | --- | --- | --- | --- |
| start, until every server has a view | 100 machines | 4.2 | 5.0 | 5.0 | not counted |
| power cut, until a new view | 36 groups | 1.3 | 1.8 | 1.9 | 0.2: the timeout, and a few round trips |
| power back, until its servers can send | 5 machines | 3.0 | | 4.6 | not counted |

A typical send takes 25 ms, and the slowest 1% over 795. The limit is one round trip, which takes 2 ms on an idle path.

| the mean core, in the 57 s before the cut | the servers | the tunnels and the kernel's workers | waiting for a disk | taken by the host | idle |
| --- | --- | --- | --- | --- | --- |
| | 11% | 24% | 0.2% | 11% | 52% |

A server waits for a core four times as long as it runs. **The last are last because of slower machines**: the worst lost half its time to its host, and a send is stable only when every member has it. To committed, which needs only a majority, the figures are 9 and 260 ms.
A view after the cut takes six times its limit. Servers that have met stalls have timeouts of up to 1.5 s, which is the price of not evicting more.

## What is left

- On machines that stall for a second, either a healthy member is evicted or a dead one is waited for. No timeout avoids both. An eviction loses nothing, and the member is back in a second or two.
- The promises on 1,000 machines remain unconfirmed, and so does the cost of a server there with this design.

The cluster cost 50 core-hours.
