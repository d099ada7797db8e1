# TCP's options on paths that lose packets

Earlier trials found that the host's congestion control matters as much as any timer, and that BBR stalls every ten seconds. So the library has to choose.

## Measurements

A group of 40 in memory sends 48,000 messages a second for 21 s, across three zones 1 ms apart whose links lose packets. It has the first form of the waves
that follow zones. Three such groups ran at once on 32 cores, each on seven with three more forwarding. The kernel ticks every 4 ms.
Figures are p50/p99/p99.9 to stable, in ms. Each is one run, so distrust differences under a third. No run changed its view.

| change | no loss | 0.1% | 1% |
| --- | --- | --- | --- |
| None (CUBIC, retransmit after 20 ms) | 9.2/13/15 | 10/18/25; 9.7/16/23 | 221/1,016/1,212; 211/1,163/1,507 |
| BBR | 9.3/13/15 | 13/36/89 | 24/56/68 |
| Reno | 9.3/14/16 | 10/18/28 | 33/97/137 |
| Retransmit after 8 ms | 9.5/13/15 | 10/18/27; 9.9/18/31 | 199/975/1,114; 205/1,049/1,573 |
| Delay acknowledgements by 8 ms at most | 9.3/13/14 | 10/18/25 | 225/1,130/1,311 |
| Acknowledge at once | 9.3/13/14 | 10/19/27 | 203/1,098/1,229 |
| 8 ms and at once, with CUBIC | 9.3/13/15 | 10/17/23; 9.6/17/25 | 199/1,196/1,638; 190/1,098/1,393 |
| The same with BBR | 9.5/13/15 | 14/38/133 | 24/143/180; 23/72/160 |
| **The same with Reno** | 9.3/13/15 | **10/17/22; 9.7/16/19** | **24/76/101; 21/54/72** |

With BBR at 0.1%, each byte crossed zones 21 times, against 5, which suggests that waves were rerouted.

## The choice

Reno with both timers. I had expected CUBIC, and measured Reno only because a process without privileges may choose nothing but it and the host's default.
A likely reason that it wins is that its window grows by a segment in each round trip, which is quick at 1 ms. That was not traced.

- **Only paths of up to 5 ms get Reno and 8 ms.** Nothing longer was measured, and there Reno's growth is slow.
- **Only a connection that has lost a packet acknowledges at once.** That costs a system call for each read, and 2.5% more packets. The runs above had it always on, and this form was not timed in the group of 40.
- **The delay of acknowledgements is not set.** It gained nothing, and the kernel keeps it below the retransmit timer anyway.

The timers gain nothing by themselves, and about a third beside Reno. At 1% the tail is still five times the lossless one, which is what parity is for.
