# P104. A killed fleet took three times as long to sell again

**Found by** a model, with `bench/fleet-start`, after the first fences.

**Cause.** A restart is short of CPU, most of all for connections. Each member asks 15 servers where 0.2.0 asked 8, and one more every 200 ms until enough consent. Late answers thus brought more connections, which made the answers later, and the slow were evicted and admitted again.

**Fix.** That interval grows by eight times the server's lateness. No other factor was tried.

`bench/fleet-start target/release kill`, 600 servers on 32 otherwise idle cores, without LTO. Each figure is the median of three runs. The last two columns ran in turn, and the first a few minutes earlier.

| after a kill of all | 0.2.0 | before | after |
| --- | --- | --- | --- |
| seconds until every group sells | 1.75 (1.13 to 1.75) | 5.30 (5.06 to 5.61) | 2.75 (2.61 to 3.32) |
| seconds until every server is ready | 3.36 (3.35 to 3.55) | 6.02 (5.45 to 19.91) | 3.61 (3.46 to 3.65) |
| connections accepted | 18,000 | 30,500 | 24,200 |

The run of 19.91 s was not traced. No test guards this.

**The cost of [catching up on orders](2027-01-09-w19-forgotten-and-outdated-fences.md).** A first start accepts 22,000 connections, where 0.2.0 accepts 10,200. Every group sells after 3.5 s (3.4 to 3.6), against 4.9 s (3.0 to 5.2). By the time that all were ready, all 600 had caught up.
