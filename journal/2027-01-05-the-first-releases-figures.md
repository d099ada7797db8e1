# The first release's figures

This was docs/performance.md until the data path was replaced. "Now" and "the present design" mean hubs and rows.

In a group of 40 at 80,000 msg/s, **one slow or silent member does not hold up a committed send**. It does hold up a stable one, by up to
a quarter of a second. These are the p99.9 times in ms: the median of three runs, and their range.

| what goes wrong | committed | stable | stable, in the earlier design |
| --- | --- | --- | --- |
| a member is killed or returns every 20 s ([`hot-churn`](../scenarios/hot-churn.toml)) | **5.4** (5.1 to 5.5) | 6.1 (5.8 to 8.4) | 4.9 (4.8 to 4.9) |
| it loses power or freezes instead ([`hot-silent`](../scenarios/hot-silent.toml)) | **6.1** (6.0 to 9.0) | 207 (205 to 207) | 631 (623 to 631) |
| one pauses for 120 ms each second ([`hiccups`](../scenarios/hiccups.toml)) | **10.0** (9.6 to 10.1) | 133 (131 to 133) | 137 (137 to 139) |

The figures on this page are from before the fixes of the review of 20d61ca. [With those fixes](2027-01-06-the-last-look.md#what-the-fixes-cost), the three scenarios above are about as fast.
[The data path](../docs/protocol.md) has since been replaced, and has only [a few figures](2027-01-08-cheaper-waves.md#against-the-limits) so far.

**Not every [limit](#against-the-limits) is met.** With 600 servers on one machine, `fleet-peak` misses four in every run, and its p99 is 70 ms where the earlier design's is 15.
`hot-churn` missed one, by 4%, in one run of three. [The cache on 600 servers](../docs/cache-fleet.md) has its own page.

A send is timed from when it was *due*, and one that is refused or lost counts as infinitely late. Sends due at a faulted
server are left out. [The lab](../docs/lab.md) defines each figure, and checks the promises on every run.
[The floor](../bench/README.md#the-floor) is bare TCP with no faults and no fault tolerance.

Everything here ran with default settings, over loopback, on a 32-vCPU virtual machine (AMD EPYC) that ran nothing
else, on a shared host. *Host wait* is how long its vCPUs, added together, waited for the host. No run was discarded or repeated.
The host was mostly quiet. On a starved one, the design before this was [several times slower](2027-01-05-waves.md#the-figures-of-hubs-and-rows), and this one has not been timed there.
[On 40 one-core machines](../docs/machines.md) it is much slower too.

## Against the earlier design

The earlier design (`20cf238`) had no committed stage, and each round of messages waited for every member. It and the present one (`62c0c97`) ran in turn,
three times each. Times are in ms, and each cell lists the runs in order. No run broke a promise or evicted a healthy member. Both had
four view changes in `hot-churn` and `hot-silent`, none in `hiccups`, and 38 in `fleet-peak`.

| scenario | figure | earlier | now |
| --- | --- | --- | --- |
| the next three | host wait, s | 3.1 / 3.5 / 3.2 | 15 / 7.8 / 12 |
| `hot-churn` | stable p50 | 1.87 / 1.89 / 1.76 | 2.37 / 2.30 / 2.30 |
| | stable p99 | 3.42 / 3.55 / 3.49 | 4.29 / 4.22 / 4.35 |
| | stable p99.9 | 4.93 / 4.93 / 4.80 | 6.14 / 5.82 / 8.45 |
| | committed p99.9 | | 5.44 / 5.05 / 5.50 |
| | delivery p99.9 | 3.49 / 3.55 / 3.42 | 4.03 / 3.94 / 4.06 |
| | longest stall | 14 / 12 / 11 | 20 / 18 / 20 |
| | cores | 8.72 / 8.65 / 8.95 | 9.18 / 9.29 / 10.6 |
| `hot-silent` | stable p50 | 1.89 / 1.94 / 1.84 | 2.46 / 2.43 / 2.43 |
| | stable p99 | 254 / 254 / 252 | 7.04 / 5.18 / 5.25 |
| | stable p99.9 | 631 / 631 / 623 | 207 / 205 / 207 |
| | committed p99.9 | | 8.96 / 6.01 / 6.14 |
| | delivery p99.9 | 557 / 557 / 549 | 5.95 / 4.29 / 4.48 |
| | longest stall | 701 / 702 / 694 | 244 / 242 / 244 |
| | cores | 8.75 / 8.94 / 8.80 | 10.3 / 10.4 / 10.1 |
| `hiccups` | stable p50 | 2.17 / 2.27 / 2.21 | 2.56 / 2.50 / 2.62 |
| | stable p99 | 120 / 120 / 120 | 123 / 122 / 123 |
| | stable p99.9 | 137 / 137 / 139 | 133 / 131 / 133 |
| | committed p99.9 | | 9.60 / 10.1 / 9.98 |
| | delivery p99.9 | 126 / 125 / 125 | 7.42 / 7.87 / 7.74 |
| | longest stall | 150 / 145 / 147 | 141 / 139 / 141 |
| | cores | 7.84 / 7.99 / 7.87 | 11.7 / 11.0 / 11.3 |
| the rest | host wait, s | 8.2 / 16 / 76 | 11 / 14 / 14 |
| `fleet-peak` | stable p50 | 6.40 / 6.53 / 7.42 | 10.1 / 8.96 / 11.6 |
| | stable p99 | 15.2 / 15.4 / 28.7 | 69.6 / 56.3 / 77.8 |
| | stable p99.9 | 25.3 / 23.3 / 48.1 | 115 / 101 / 112 |
| | committed p99.9 | | 67.6 / 59.4 / 70.7 |
| | delivery p99.9 | 17.4 / 16.6 / 29.4 | 60.9 / 53.8 / 61.4 |
| | longest stall | 70 / 69 / 90 | 236 / 198 / 189 |
| | cores | 28.1 / 27.3 / 27.3 | 30.0 / 29.7 / 30.2 |
| `fleet-idle` | stable p99 | 1.39 / 1.39 / 1.44 | 1.76 / 1.63 / 1.81 |
| | cores | 1.32 / 1.31 / 1.37 | 1.29 / 1.21 / 1.33 |

The largest RSS in these was 27 MiB with either design.

## Against the baseline

[The first working version](baseline.md) (`f56deb8`) played the first 38 s of `hot-churn`, with one kill and one return. The present one's figures are
those above: all 75 s, with two of each, within the same hour on another machine of the same kind.

| figure | baseline | now |
| --- | --- | --- |
| stable p50 | 5.12 / 4.06 / 4.06 | 2.37 / 2.30 / 2.30 |
| stable p99 | 12.4 / 8.45 / 8.13 | 4.29 / 4.22 / 4.35 |
| **stable p99.9** | 97.3 / 97.3 / 97.3 | **6.14 / 5.82 / 8.45** |
| delivery p99.9 | 76.8 / 76.8 / 77.8 | 4.03 / 3.94 / 4.06 |
| longest stall | 115 / 113 / 114 | 20 / 18 / 20 |
| cores | 22.0 / 23.1 / 23.9 | 9.18 / 9.29 / 10.6 |
| host wait, s | 49 / 2.3 / 4.0 | 15 / 7.8 / 12 |

## Against the limits

The limits have not been changed to fit the results. A floor is the median of three runs made just before. Times are in ms, RSS is in MiB, and misses are in bold.
A scenario that two tiers name was judged by both on the same runs.

| tier, scenario | figure | measured | limit |
| --- | --- | --- | --- |
| `fast`, `fleet-peak` | stable p99 | **69.6 / 56.3 / 77.8** | 19.3 / 20.1 / 23.8, 2.5x the floor |
| | stable p99.9 | **115 / 101 / 112** | 47.7 / 50.9 / 70.1, 5x |
| | cores | **30.0 / 29.7 / 30.2** | 20.9 / 20.7 / 20.3, 0.75x |
| | longest stall | **236 / 198 / 189** | 100 |
| | rejoin | 682 / 483 / 628 | 3,000 |
| `fast`, `hot-churn` | stable p99 | 4.29 / 4.22 / 4.35 | 5.47 / 5.22 / 5.41, 2x |
| | stable p99.9 | 6.14 / 5.82 / **8.45** | 9.08 / 7.08 / 8.12, 2.5x |
| | cores | 9.18 / 9.29 / 10.6 | 13.1 / 12.6 / 13.2, 2x |
| | longest stall | 20 / 18 / 20 | 50 |
| | kill to new view | 17 / 13 / 15 | 30 |
| | rejoin | 138 / 134 / 132 | 500 |
| `fast`, `fleet-idle` | cores; median RSS | 1.29 / 1.21 / 1.33; 7.4 | 1.5; 16 |
| `fast`, `slow-member` | slowest stable send; view changes; rejoin | 463; 4; 703 | 1,000; 6; 3,000 |
| `fast`, `burst` | slowest stable send; refused; view changes | 20; 0; 0 | 100; 0; 0 |
| `fast`, `max-3` | msg/s | 6.11 M | at least 4.49 M, 0.35x |
| `fast`, `max-40` | msg/s | 1.39 M | at least 0.78 M, 0.35x |
| `stragglers`, `hot-silent` | longest stall | 244 / 242 / 244 | 300 |
| | stable p99.9 | 207 / 205 / 207 | 270 |
| | committed p99.9 | 8.96 / 6.01 / 6.14 | 18.0 / 16.6 / 16.6, 5x |
| | cores | 10.3 / 10.4 / 10.1 | 13.6 / 13.5 / 12.4, 2x |
| `stragglers`, `hiccups` | stable p99.9 | 133 / 131 / 133 | 150 |
| | committed p99 | 5.70 / 5.50 / 5.76 | 8.21 / 7.92 / 8.30, 3x |
| | committed p99.9 | 9.60 / 10.1 / 9.98 | 20.6 / 16.9 / 18.5, 5x |
| | delivery p99.9 | 7.42 / 7.87 / 7.74 | 20.6 / 16.9 / 18.5, 5x |
| | cores | 11.7 / 11.0 / 11.3 | 12.7 / 12.1 / 13.6, 2x |
| `stragglers`, `small-hiccups` | committed p99, p99.9; longest stall | 0.47, 0.69; 227 | 3, 10; 350 |
| `stragglers`, `patient` | committed p99.9 | 6.27 | 10 |
| `stragglers`, `dead-paths` | view changes; refused; longest stall | 4; 0; 25 | 4; 100; 300 |
| `works`, `hot-churn` | stable msg/s | 79,440 each time | at least 70,000 |
| `works`, `flush-crash` | fault to new view; longest stall | 273; 281 | 2,000; 1,500 |
| `works`, `partitions` | refused; longest stall; view changes | 0; 238; 6 | 100; 1,000; 10 |
| `works`, `reboots` | refused, as they must be; rejoin | 3,789; 209 | at least 1; 5,000 |
| `works`, `stale-majority` | the audit | passed | |
| `works`, `slow-member` | longest stall | 315 | 1,000 |
| `works`, `fleet-peak` | stable msg/s; largest RSS | 79,900 each time; 27 | at least 75,000; 104 |

Every other limit of these scenarios held. Every audit passed, no healthy member was evicted, and the largest RSS was 38 MiB.
`blocked-member` and `blocked-listener`, which `works` also names, were not among these runs.

**`fleet-peak` fills the machine.** The earlier design would miss the limit on CPU too, but it leaves four or five cores free, and the present one leaves two.
[Short runs without faults](2027-01-05-waves.md) had a p99 under 20 ms, so the crashes and restarts are the likely cause of the tail. That is not proved.
Less traffic does not cure it. One run at a quarter of the rate took 24.7 cores and had a p99 of 78 ms, with a host wait of up to 160 s.

## What each gain cost

The first row is from the runs above. The others are from the journal, mostly from short runs on a busy machine.

| choice | gained | paid |
| --- | --- | --- |
| [Waves that any member may begin](2027-01-08-any-member-as-root.md). The other figures on this page predate them | with the new driver, on a starved host, `hot-churn`'s p99.9 is 11 to 18 ms in place of 23 to 53 | at five times that traffic, a median of 18 to 23 ms in place of 13 to 18 |
| [Eviction after 200 ms](2027-01-05-patience.md), or longer where machines stall | a silent member stalls stable for 250 ms in place of 700 | a pause of 200 to 500 ms now costs a view change; on a starved machine the stall can pass a second |
| [Shares of the window](2027-01-05-shares.md) | commits go on while a member is paused | flat out, a member of three takes 25 MiB in place of 12 |
| [Delivery on receipt](safe-delivery.md) by default | about half the time to delivery | a member about to fail may deliver what the survivors never will |
| [A quick return](2027-01-08-quick-return.md), in the cache | after a pause of 600 ms, a member with 1 GiB is back in 60 to 63 ms, in place of 3.6 to 4.1 s (`bench/quick-return --value-bytes 4096`, nine pauses each) | up to 24 MiB at each member while another is out |

## Measured on the earlier design

These were measured at `c4b4160`, and have not been repeated. In `hot-churn` the present design takes about 7% more CPU.

### Against JGroups

Both ran 40 members at 80,000 msg/s. JGroups does not report stability, so these times run from the
scheduled send to **delivery**, in ms. It ran once with each stack, on OpenJDK 17, after 24 s of warm-up.

| | p50 | p99 | p99.9 | kill to new view | cores | largest RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| viewsync, 75 s with two kills and two rejoins | 1.09 / 1.07 / 1.02 | 1.92 / 1.98 / 1.76 | 2.98 / 3.33 / 2.50 | 12 / 10 / 9 | 8.8 / 8.8 / 8.6 | 18 |
| JGroups 5.5.9, 10 s with no fault | 6.7 | 25 | 40 | | 31.6 | 295 |
| … 8 s with a kill | 10 | 42 | 75 | 3,147 | 31.7 | 310 |
| JGroups 5.3.24 with FLUSH, 10 s with no fault | 7.7 | 34 | 63 | | 31.6 | 480 |
| … 8 s with a kill | 21 | 664 | 893 | 3,025 | 31.5 | 509 |

Read this with care:

- JGroups fills the machine, so its figures are those of 40 JVMs short of CPU. With a machine for each it should do better.
- It has done better on such a machine too. When the limits were set, its steady p99 / p99.9 were 13 / 21 ms, or 21 / 37 with
  FLUSH, and its new view came in 1.7 to 2.4 s.
- It runs its stock `tcp.xml`, not tuned for quick failure detection.
- The loads are not identical: 200 bytes from even senders for JGroups, and a mean of 200 bytes from skewed senders for viewsync.
  One kill in 8 s also weighs more in a percentile than two in 75 s.

### What TLS costs

`hot-churn` ran once with TLS, straight after three runs without.

| | p50 | p99 | p99.9 | longest stall | rejoin | cores | largest RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain, three runs | 1.76 to 1.87 | 2.56 to 2.98 | 3.78 to 4.86 | 11 to 15 | 132 to 138 | 8.57 to 8.84 | 17.7 to 17.9 |
| TLS | 2.03 | 3.04 | 4.54 | 14 | 153 | 9.43 | 19.6 |

That is about 8% more CPU, 0.2 ms at the median and 2 MiB. At p99.9 it is lost in the noise. Flat out it costs more, [about a
third of the rate](library-hot-path.md) for three members, and it [doubles the time to start](tls.md) when CPU is short.
