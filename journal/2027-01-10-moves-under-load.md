# Moves under load, and a managed fleet of 6,000

## The problem

[Moving keys](2027-01-10-keys-move.md) had never been timed at its target. At 80,000 requests a second with 1 GiB of keys, a hot event is to be split off and merged back within 60 s each, with p99.9 within 25 ms and no wait of 250 ms.

## The method

`bench/moving-keys` ran on one machine of 32 cores (AMD EPYC), in release builds without link-time optimization. Three durable servers have their files in memory, and 2.7 million keys of 200 bytes with deadlines. The hot event has a hundredth of the keys and half of the requests. One go-redis cluster client at its defaults sends pipelines of 20, half claims and half reads, and times each from when it was due. Each step's figures include the three seconds after it.

Valkey 9.1 has two masters, with no replica and no log, so it does far less for each request. Its steps are short, so their percentiles cover fewer requests: compare the longest waits. At first its emptied master turned into a replica, which the benchmark now forbids.

The old code ran only once, and not in turn with the new. The first new run had the machine to itself, under `perf`. The other two, and Valkey's last three, ran beside each other and `bench/large-fleet`, on separate cores. No run had a failed request or a seat sold twice.

| Seconds, and p99.9 and longest in ms | Steady p99.9 | `create --tag` | `merge` | `split` |
| --- | --: | --- | --- | --- |
| Before | 13 | 47.7; 77, 120 | 1.9; 16, 23 | 68.0; 1,031, 1,057 |
| After | 12 | 27.0; 21, 55 | 1.5; 11, 16 | 32.1; 74, 89 |
| | 18 | 29.2; 19, 26 | 1.7; 12, 14 | 40.9; 442, 482 |
| | 15 | 34.8; 31, 62 | 1.7; 13, 17 | 41.9; 674, 683 |
| Valkey | 11 | 0.5; 83, 95 | 0.4; 134, 148 | 6.9; 1,319, 1,350 |
| | 8 | 0.6; 199, 218 | 0.3; 59, 70 | 4.6; 683, 713 |
| | 6 | 0.5; 229, 252 | 0.3; 68, 78 | 6.1; 951, 981 |
| | 9 | 0.5; 241, 249 | 0.4; 62, 72 | 5.5; 897, 925 |

The hot event meets its times and its longest wait. **Its p99.9 missed in one run of three**, and Valkey is fifty times quicker. A split of half the group has no target of its own, and would miss both limits on waits.

## Where the time went

The guess was that copying was the gap. For a hot event it is 0.6 s of 48. These are from the logs of the first two runs.

| Seconds | Before | After | Change |
| --- | --: | --: | --- |
| First cut of `create --tag`, which moves 35% of the keys to another tree | 42.4 | 24.4 | Undoing |
| Second cut, which only looks at the rest | 4.4 | 2.0 | |
| Copying the event | 0.6 | 0.4 | Parts |
| The cut of `split` | 17.5 | 9.9 | Undoing |
| Copying half of the group | 50.3 | 22.1 | Parts |
| From the gift to the opening | 0.001 to 0.010 | 0.002 to 0.005 | |

- **Undoing.** Each step of a cut logged the trees as they had been. So every key that moved copied its path through two indexes of deadlines, at every member. A step now logs where its keys were, and prefetches those indexes. The prefetch was not timed by itself.
- **Parts.** One part is sent in each round, and a round took 5 ms or more, whatever was in it. The target's work goes by the number of keys, so a part of large keys may now have 192 KiB. A plain limit of 1,400 edits was tried first, and a test showed that it halved the parts of a large hash. Several parts under way would gain more, but would change the handover's rules.

## What stands in the way

- **One slot takes two cuts**, and the first moves up to half of the keys, since a piece is one range with one tree. A step that moves 360 keys still takes about 2.4 ms, and gets a quarter of the owner's time. Valkey keeps a table for each slot. One tree for both sides of the hole would leave only a pass like the second cut, of about 3 s. A tag near slot 8,192 should take about two fifths longer than this one, at 5,732.
- **The long wait of a split comes a second or two after the handover**, when the source frees half of its memory. In the one profile, of the wait of 89 ms, the serving thread was unmapping pages and waiting for other processors' TLBs. The longer waits were not profiled.

## 6,000 servers

`bench/large-fleet --managed` has nine real caches, five of them the directory. The rest are mocks in two Python processes. They answer `status`, hold a connection each to the controller, report every 2 s, and acknowledge a version once one real server has synced it. They have no disk and rebuild nothing, and there is no TLS. Nothing reaches their ports for peers, so the controller asks their groups for its audit for ever, and `status` often looks twice, 2 s apart.

| Servers | Cores | `status` | `apply` | `create` |
| --: | --- | --- | --- | --- |
| 600 | 3, busy; three runs each | 2.6 to 2.7 s, for two looks | 0.3 to 0.4 s | 0.4 to 0.5 s |
| 2,400 | the same | 4.6 to 5.1 s, for two looks | 1.2 to 1.7 s | 1.8 to 2.1 s |
| 6,000 | 32, quiet; one run | 2.5 s for one look, of which 2.3 were the command's CPU | 7.4 s | did not end in the time left |

**The target of 2 s at 6,000 is missed for `status`, and not shown for the others.** In the run of the last row the mocks were the bottleneck, and they have since been made cheaper. In a second run, the record was still changing about 170 s after `adopt`, when time ran out, so nothing was timed. The likely cause is that the controller notes 16 groups and 400 voters in an entry, and every server rebuilds its fleet for each.

`status` still asks every server. With all 1,500 groups stopped it took 18 and 20 s, nearly all its own CPU, against 0.6 s at 600 servers. That grows faster than the fleet, and was not traced.

Reading found one more cost. A first `adopt` made a copy of the whole description for every server before it sent any. It now makes 64 at a time. The mocks miss the adoption, so that was not measured.
