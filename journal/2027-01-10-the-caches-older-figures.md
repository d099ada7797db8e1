# The cache's older figures

These left the manual because nobody has measured them on 0.4.0. Unless a row says otherwise they are of 0.2.0, or of 0.3.0 where it is compared with that.
Single groups had `answer_at = "stable"` and no TLS, over loopback on one virtual machine of 32 cores with one disk.

## Claims and reads

Half of the requests claim a seat with a 200-byte value and half read one, evenly at every member. The ceiling is the highest rate with a p99 under 20 ms.
For the durable group and Redis it is the median and range of [six and three searches](2027-01-08-overload.md#the-final-runs), in runs of 3 s. The other rows are the best of two to four runs of 2 s.
The journal has those for [three members](2027-01-08-a-faster-group.md), and for [five and nine](2027-01-08-one-owner.md), which were measured before the last optimizations.

| Store | Ceiling, requests a second | p50 and p99 at 10,000 a second, ms |
| --- | --- | --- |
| 3 members, durable, with their files in memory | 404,000 (376,000 to 538,000) | 1.6 and 3.8, claims only |
| 3 members, not durable | 500,000 | 0.9 and 1.8, claims only |
| 5 members, not durable | 322,000 | 1.3 and 2.7 |
| 9 members, not durable | 300,000 | 1.6 and 3.0 |
| Redis 7 with `WAIT`, 3 servers | 297,000 (297,000 to 320,000) | 0.3 and 0.9 |

**Two targets are missed.** The durable ceiling is 1.4 times Redis's, where the aim is twice. And the p99 at 350,000 a second was 40 ms in a run of 4 s, against a limit of 20, although it was 11 to 19.5 in six runs of 3 s.

In `bench/syncing-stores` every request is a claim, and every store syncs it to disk before answering.

| Store | Ceiling, claims a second | p50 at 10,000 a second in three runs, ms |
| --- | --- | --- |
| 3 members, durable | 277,000 | 2.7 to 3.2 |
| One Redis 7, `appendfsync always` | 138,000 | 0.6 to 0.7 |
| etcd, 3 servers | 18,000 | 4.5 to 4.9 |
| NATS, 3 servers, `sync_interval: always` | 6,300 | |

## Single commands

`bench/commands` gives thousands of requests a second, from eight connections with deep pipelines, among 100 keys or fields and among a million. The cache is a group of three that is not durable. Redis 7.0.15 has no replica and no log.
Each figure is from one run of about a second, and Redis's vary by a factor of two.

| Command | Cache, 100 | Cache, a million | Redis, 100 | Redis, a million |
| --- | --- | --- | --- | --- |
| `GET` | 858 | 576 | 1,493 | 808 |
| `SET` | 593 | 323 | 1,444 | 702 |
| `EVAL`, to extend a hold | 172 | 125 | 237 | 173 |
| `HGET` | 777 | 556 | 781 | 739 |
| `HSET` | 496 | 323 | 641 | 704 |
| `SISMEMBER` | 893 | 552 | 1,515 | 821 |
| `ZINCRBY` | 363 | 152 | 246 | 250 |
| `ZRANGE` of ten | 617 | 675 | 544 | 701 |
| `LMOVE` | 365 | 402 | 959 | 781 |

Changing one field of a hash with a million costs 5% more than in a small hash. Changing fields all over it costs 1.6 to 1.9 times as much, as it does in Redis, because they are not in the processor's cache.

| `SET` / `GET` of | 1 KiB | 64 KiB | 1 MiB |
| --- | --- | --- | --- |
| The cache | 164 / 262 | 6.1 / 12 | 0.50 / 2.2 |
| Redis | 534 / 683 | 27 / 20 | 2.4 / 1.3 |

## Restarts and checkpoints

| What | Time | Method |
| --- | --- | --- |
| 600 durable servers are killed together, until every group sells again | 1.6 to 2.3 s. 0.2.0 took 1.1 to 1.3 s | `bench/fleet-start`, [three runs each, in turn](2027-01-09-what-the-cures-cost.md#on-a-quiet-machine) |
| The same at a first start | 8.0 to 8.7 s, and up to 32 s on a starved host. 0.2.0 took 4.3 to 7.9 s | The same |
| Earlier runs of 0.2.0 after SIGTERM, and at a first start | 3.1 s, and 4.0 to 4.5 s; if not durable, 1.8 s and 1.2 s | `bench/fleet-start`, three runs, or one for each single figure |
| A member of a busy group of three with 1.2 GiB is paused for 600 ms, until it is back in the view | 61 to 67 ms after it resumes | `bench/quick-return`, three pauses |
| A durable group of three with 1 GiB is killed, until it serves again | 2.6 to 3.7 s with an empty page cache. The disk alone needs 1.4 to 2.0 s | `bench/large-group`, three runs with values of 1 kB. [Smaller values take longer](2027-01-08-cold-restarts.md) |
| The p99 of 20,000 writes a second to that group, through its checkpoints | 9 and 11 ms, but 497 ms in the first run on a new virtual disk | The same |
| A group of three with 1 GiB that is not durable stops, and starts again | 3.5 to 4.0 s, and 4.8 to 5.0 s | `bench/stop target/debug 1050000 1000`, three runs of a debug build on four cores |

## The on-sale on 600 servers

Servers and buyers shared one 32-core virtual machine. Times are in ms, from when a request was due until its final answer, and leave out buyers who began at a killed or frozen server.
Each cell has three runs, and none failed. Misses are in bold.

| `--buyers` ask | Requests a second | Steady p50 | Steady p99 | Its target | p99 with faults | p99 during the edit |
| --- | --- | --- | --- | --- | --- | --- |
| `owner` | 80,000 | 13, 16, 13 | 31, 35, 32 | 50 | 63, 53, 54 | 67, 57, 49 |
| `event`: any member | 40,000 | 37, 24, 28 | **126**, 60, 67 | 100 | 200, 81, 93 | 196, 109, 123 |
| `any` server | 10,000 | 7, 7, 7 | 24, 23, 24 | 100 | 121, 118, 121 | 58, 50, 45 |

The target for the last two columns is 300. The servers use 24 to 30 cores, so the machine is nearly full, and a busy host shows in the tail. The miss was on one, and [other runs on busy hosts](2027-01-08-overload.md#the-on-sale-on-600-servers) took the first row's steady p99 as high as 83. Idle, the servers use under two cores.

With `--data disk`, all 955 logs share one virtual disk. The first row then had a p50 of 130 and a p99 of 297, in one run on a busy host.

## Overload with a deadline

```sh
viewsync-onsale fleet run /tmp/over --buyers owner --rates 80000 --faults 0 --deadline 200 --overload 450000 --nice 10
```

`--overload` offers three times the given rate, from buyers who ask once more after a second. The target is to answer nine tenths of the ceiling in time, evict nobody, and be back to normal 2 s later.
The groups have [a deadline](../docs/cache-clients.md#overload) of 200 ms. Each row is one run.

| | Ceiling | Offered | Answered in time | p99 at 80,000 before, and 2 s after |
| --- | --- | --- | --- | --- |
| 600 servers, buyers ask the owner | 160,000 | 1,350,000 for 20 s | 774,000 | 73, **144** |
| `--servers 3`, buyers ask the owner | 550,000 | 1,650,000 for 10 s | **123,000** | 4.6, **74** |

The fleet's ceiling is the highest rate tried at which nothing was refused. Its busiest groups fill first, so it answers more than that in an overload.

**One server cannot refuse three million requests a second and serve too**, since one thread does both. If a single group may get such a flood, spread its buyers over its members.
Without a deadline nothing is refused, and buyers who retry can keep a group overloaded for as long as they keep coming.
