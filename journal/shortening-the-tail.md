# What is left in the tail, and why polling does not cure it

**The problem.** With the waits gone, `hot-churn`'s p99.9 was about 4.5 to 5 ms, and the floor's 3.1 to 3.6.

**How we knew what it is made of.** A scratch build listed every send slower than 3 ms, and timed each step of each wave.
All figures are from 32-vCPU virtual machines on shared hosts, in ms unless they say otherwise.

- p99.9 allows 5,960 slow sends. The four view changes make about 3,600 (everything over 6 ms).
- The rest come in episodes of 10 to 50 ms, at no fixed period, in which *every* hop of every wave is slower. That points at the
  host. With no faults our p99.9 is 3.4 to 5.1, depending on the minute.
- A send takes two to three waves, and a wave 850 µs. Of that, 350 is thirteen writes in a row at 26 µs each, nearly whatever
  their size. About 200 is waking four processes, 170 waiting for the unluckiest of them, and only 130 is our own code.

So there is little left to gain in our code, and the options are about writes and wake-ups. They are all in `c485584`, chosen
by environment variables, and removed in `d51f9f3`.

## Polling: a better median, and a worse tail

A relay that polls its sockets need not be woken, and is cheaper to write to. Three runs of 6 s each with no faults, in turn; the
host was busy during the third.

| who polls while waves are full | p50 | p99 | p99.9 | cores |
| --- | --- | --- | --- | --- |
| **nobody** | 1.95 / 1.98 / 2.43 | 2.9 / 2.9 / 4.3 | **3.7 / 3.7 / 5.5** | 9.1 / 8.9 / 8.8 |
| the root, and relays while they await answers | 1.49 / 1.54 / 2.24 | 5.2 / 3.3 / 6.9 | 10.9 / 7.5 / 12.2 | 10.9 / 10.9 / 9.9 |
| the root and all relays | 1.26 / 1.46 / 2.08 | 4.3 / 5.4 / 6.3 | 11.5 / 10.0 / 10.1 | 13.5 / 13.1 / 12.7 |

I expected a third off everything, and got it only at the median. My first guess was that a woken process waits behind the
poller, but these runs yield on every turn, and were no better than those that did not. The likely cause is that the host takes a
virtual core that never sleeps away for whole time slices. On bare metal polling may well win.

## Other shapes and clocks: nothing clear

Three runs of 4 s each, in turn.

| children of the root; of each relay | p50 | p99 |
| --- | --- | --- |
| **6; 6 6 6 6 6 3** | 2.11 / 2.18 / 1.94 | 3.3 / 3.2 / 2.8 |
| 9; 7 6 5 4 3 3 2, so that those who hear first have most to do | 2.05 / 2.03 / 1.86 | 3.1 / 3.2 / 2.9 |
| 14; 8 7 6 4 | 2.14 / 2.11 / 1.92 | 3.2 / 3.2 / 2.9 |
| 20; 8 6 5 | 2.27 / 2.18 / 2.11 | 3.6 / 3.7 / 3.7 |
| 39 (one run) | 3.78 | 8.0 |
| two waves in flight (two runs, on 13 cores) | 1.74 / 1.76 | 3.9 / 2.8 |

The tapered tree gains 4% at the median and asks half as much again of the root's network, which small machines cannot give.
I also suspected the keepalive pings, the allocator and BBR of the episodes. Turning each off changed less than the minute did.

## Kept: two small things in a view change

Each step was timed from the logs. More than half of a stall came *after* the decision, in four slow waves. The first was swamped by
members speaking unasked, over 200 times, and the fourth, which brings the news of stability, by everyone freeing the old view.

Slowest send at each change, as the median of five kills and five joins, on a quiet host:

| | kill | join |
| --- | --- | --- |
| before (three runs) | 13.9, 13.8, 15.1 | 10.7, 9.8, 11.7 |
| the first wave goes without saying (`a186112`; two runs) | 13.0, 13.2 | 10.3, 10.5 |
| and the old view is freed a little later (one run, of a draft of `693a8c5`) | 12.7 | 9.0 |

That is one to two milliseconds, and near the noise. Fifteen more runs fell in busy spells of the host, with medians of 2.5 to 4.4 ms, and say nothing.

**Not built.** Passing the decision down the new tree should save 0.6 ms, but a relay that died just then would cost its subtree 100.
