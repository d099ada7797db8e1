# The cache carries requests in batches

**Problem.** Starved of CPU, [the on-sale](cache-on-sale-runs.md) fell into a retry storm. The backlog sat unread in the clients' sockets, 1 to 2 MB
in each, while peers' sockets were nearly empty. The servers used nearly all of their share of the core, and the profile was flat: allocation, tasks,
timers, channels and system calls, paid for each request at both ends. A connection's commands for one key also took a round trip each. Buyers who
time out stay connected, so their requests cannot be told from live ones.

**Options.**

- *Shed by age.* Built twice, and did not help. An error also brings its buyer back in 50 ms instead of a second.
- *Close a connection that stays behind.* Not built: a bulk load is always behind.
- **Batches** (7a81f10). One is under way to each owner, and what arrives meanwhile is the next, so a backlog makes each request cheaper. A batch is
  one message and has one fate. Otherwise a lost read could be made again after a later write of its key.
- *1,024 keys in flight on a connection instead of 128* (the commit "Trial: 1,024 keys"). At `nice 10`, two runs of four finished on time either way. Removed.
- *mimalloc.* 67,000 to 87,000 claims a second on one core against 49,000 to 72,000, on a very noisy machine. The starved sale still fell behind. Not kept.

| no faults, three runs each, in turn | a70bcde | f0c0517 |
| --- | --- | --- |
| six servers on one core, 6,144 in flight: claims a second | 41,000-47,000 | 105,000-112,000 |
| eight cores, 512 in flight: claims a second | 155,000-168,000 | 163,000-179,000 |
| 8,000 a second: p50, ms | 0.46-0.49 | 0.43-0.48 |

Buyers never answered, of 400,000 or a few more, with `starve.sh`, one run each. None sold a seat twice or lost a sale.

| the servers' core is shared with | a70bcde | 7a81f10 | e61fafa | f0c0517 | 14c7568 | 1,024 keys |
| --- | --- | --- | --- | --- | --- | --- |
| the harness and 2 loops | 0 | | 0 | 0 | 0 | 0 |
| 4 loops | 0 | | 0 | 0 | 0 | 0 |
| 6 loops | **335,859** | 0 | 0 | 0 | 0 | 0 |
| 1 loop, the servers at `nice 10` | **342,503** | 0 | 0 | 0 | **188,736** | 0 |
| 16 loops | | 0 | 0 | 0 | **307,772** | **347,047** |
| 1 loop, `nice 15` | | **98,118** | | | | |
| 32 loops | | **310,591** | | | | |

**What was still wrong**, until [shedding](cache-shedding.md), which also took up mimalloc. The threshold had moved, and the storm beyond it did not drain. From d6ab5b4 the protocol [bears silence longer](patience.md)
on a congested host: in the two runs that failed at 14c7568, evictions took up to 1.7 s instead of 0.7. That is longer than a buyer waits, so everyone retries.
The machine's speed also varied, by nearly two to one for one program, so `nice 10` is best read as the edge: of six more runs at 4fef5bf, which were cut off
after a minute, two finished on time.

**What it costs.** A batch that waits holds up this server's later requests for that owner. Reads have a queue of their own for that reason.
