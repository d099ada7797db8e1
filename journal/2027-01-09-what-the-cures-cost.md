# What the cures cost: durable claims, a fleet's start and a busy group

Nothing was tuned. "Before" is 106a1f9c (0.2.0), and "after" is 09b40ce9, which has [W110's](bugs/2027-01-09-w110-one-write-damaged-on-two-disks.md) second sync.
Later commits were not measured, among them b41183fb and a00acebe, which touch the end mark. [An earlier comparison](2027-01-09-costs-and-planted-mistakes.md) predates W110.

- **A durable claim's median is about 0.7 ms longer at 1,000 a second, 1.4 ms at 10,000 and 3 ms at 200,000**, in the calmest pair of runs. That is the cost of all cures together.
- **A fleet's first start may be much slower**: 5.2, 19 and 32 s, against 5.9, 8.5 and 9.5. The cause was not sought.
- No cost can be told from the noise after a kill of the fleet, or in the lab. In the calmest pair, `hot-silent` stalled for 301 ms against 240.
- Every promise held in every run.

**The host was starved in all six runs, so these figures are rough.** The manual marks a run in which it withheld over 30 CPU-seconds.
The runs took 125 to 168 s each, in turn, with "before" first and no warm-up run.

| CPU-seconds withheld | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| before | 935 | 1,615 | 160 |
| after | 1,735 | 245 | 220 |

## Commands

On a virtual machine of 32 cores (AMD EPYC) that ran nothing else, with `DIR` on ext4:

```sh
cargo build --release
PATH=$PWD/target/release:$PATH
viewsync-onsale fleet run DIR --servers 3 --faults 0 --claims 100 --data disk --rates 1000,10000,200000 --steady 4
bench/fleet-start target/release kill
short="--set duration_s=22 --set fault.0.for_s=6 --set fault.1.for_s=6"
viewsync-lab run scenarios/hot-churn.toml $short --set fault.0.at_s=2 --set fault.1.at_s=12
viewsync-lab run scenarios/hot-silent.toml $short --set fault.0.at_s=2.5 --set fault.1.at_s=12.5
viewsync-lab run scenarios/hiccups.toml --set duration_s=15
```

`hot-churn` and `hot-silent` are cut from 75 s to 22, and keep both faults, which last 6 s in place of 20. Faults are thus a larger share of a run,
so the percentiles cannot be compared with a full run's. `hiccups` is cut from 40 s to 15.

Each cell below has runs 1, 2 and 3.

## Durable claims

Three servers share one disk, with TLS. Times are in ms. No run lost a sale, sold a seat twice, left a request unanswered or changed a view.

| claims a second | build | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 1,000 | before | 1.5, 2.2, 1.1 | 3.8, 6.5, 21.4 | 4.6, 10.1, 57.0 |
| | after | 24.4, 1.9, 1.8 | 74.7, 5.1, 4.7 | 102, 6.9, 6.4 |
| 10,000 | before | 2.6, 4.4, 2.3 | 4.5, 12.6, 4.0 | 8.0, 20.1, 5.9 |
| | after | 30.8, 3.7, 3.7 | 76.7, 6.2, 6.0 | 91.4, 10.5, 9.9 |
| 200,000 | before | 3.8, 23.9, 2.9 | 15.8, 100, 9.0 | 26.7, 115, 12.8 |
| | after | 975, 5.2, 5.9 | 5470, 19.0, 15.8 | 5822, 26.2, 19.4 |

In the first run after, the buyers themselves were late by up to 15 ms, 17 ms and 2.2 s at the three rates.

## The start of 600 servers

| seconds | build | half of the groups sell | all sell | every server is ready |
| --- | --- | --- | --- | --- |
| first start | before | 5.71, 4.73, 9.13 | 5.92, 8.48, 9.49 | 6.14, 8.91, 9.76 |
| | after | 19.71, 5.02, 17.76 | 31.56, 5.21, 19.11 | 32.42, 5.39, 19.32 |
| after a kill of all | before | 1.18, 11.21, 1.61 | 1.85, 29.92, 3.22 | 3.58, 30.26, 5.03 |
| | after | 2.01, 3.58, 1.96 | 2.49, 4.84, 2.64 | 3.42, 5.08, 3.44 |

## A group of 40 at 80,000 messages a second

Every run of `hot-churn` and `hot-silent` installed four views, and `hiccups` none. No healthy member was evicted or missing at the end,
and no send was refused or unanswered. Times are in ms.

| to stable | build | p50 | p99 | p99.9 | longest stall |
| --- | --- | --- | --- | --- | --- |
| `hot-churn` | before | 2.8, 14.2, 2.6 | 16.3, 356, 5.6 | 40.5, 520, 8.7 | 42, 490, 14 |
| | after | 16.9, 5.3, 2.6 | 426, 22.5, 5.1 | 557, 69.6, 9.2 | 467, 67, 20 |
| `hot-silent` | before | 186, 20.5, 2.6 | 1196, 311, 128 | 1327, 422, 229 | 1254, 428, 240 |
| | after | 25.9, 3.5, 2.9 | 713, 143, 164 | 893, 244, 283 | 820, 256, 301 |
| `hiccups` | before | 154, 15.0, 2.7 | 762, 137, 120 | 909, 150, 128 | 674, 175, 131 |
| | after | 29.7, 2.9, 3.8 | 532, 121, 122 | 655, 130, 131 | 405, 133, 138 |

| to committed | build | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| `hot-churn` | before | 2.8, 14.1, 2.6 | 13.2, 246, 5.2 | 28.9, 356, 7.5 |
| | after | 16.6, 5.2, 2.6 | 258, 17.7, 4.6 | 483, 45.6, 6.9 |
| `hot-silent` | before | 108, 19.5, 2.6 | 762, 156, 5.8 | 1016, 211, 18.2 |
| | after | 24.1, 3.4, 2.9 | 229, 10.5, 8.1 | 336, 20.7, 45.6 |
| `hiccups` | before | 95.2, 13.6, 2.6 | 512, 58.9, 5.8 | 664, 101, 12.0 |
| | after | 21.5, 2.7, 3.4 | 381, 9.7, 10.1 | 492, 14.9, 16.6 |

| | build | cores | sends in doubt | slowest recovery | slowest rejoin |
| --- | --- | --- | --- | --- | --- |
| `hot-churn` | before | 8.53, 5.43, 8.45 | 9, 97, 6 | 13, 375, 10 | 285, 334, 278 |
| | after | 6.29, 7.33, 8.65 | 20, 9, 6 | 78, 28, 16 | 495, 297, 286 |
| `hot-silent` | before | 5.34, 5.26, 8.59 | 123, 11, 0 | 1184, 420, 238 | 1633, 371, 277 |
| | after | 5.12, 8.19, 8.64 | 211, 3, 0 | 818, 254, 295 | 358, 295, 269 |
| `hiccups` | before | 4.57, 5.46, 8.76 | 0, 0, 0 | | |
| | after | 5.26, 8.46, 8.26 | 0, 0, 0 | | |

## On a quiet machine

`bench/fleet-start BINARIES kill` ran again on 32 idle cores, in turn, with db4aa7e8 built without LTO. These are the seconds until every group sold.

| build | first start | after a kill |
| --- | --- | --- |
| 0.2.0 | 4.27, 7.91, 7.36 | 1.24, 1.10, 1.28 |
| db4aa7e8 | 7.99, 8.52, 8.70 | 1.93, 1.56, 2.28 |
