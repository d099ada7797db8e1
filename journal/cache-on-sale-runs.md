# Every full run of the on-sale and of Porcupine, including those that went badly

Each run has 100 faults at 8,000 operations a second. Those before a589e28 were confined to 16 cores that builds, fuzzers and
simulations were also using, at load averages between 30 and 300, so their times mean little. `docs/cache.md` takes its times from
shorter runs on the whole machine.

| commit | seed | test | result |
| --- | --- | --- | --- |
| 6457bd5 | 2 | sale | **No verdict.** After 94 faults all the harness's probes timed out |
| 6457bd5 | 3 | history | 2,033,581 answered, all keys linearizable |
| 57e9da4 | 2 | sale | 2,016,817 claims, clean |
| 74a342c | 1 | sale | 1,936,054 claims, clean |
| 74a342c | 1 | history | **No verdict.** Given 0.3 s a key, 18,945 were linearizable, none was not, and 1,055 were undecided |
| aa94214 | 1 | sale | **Failed.** No seat sold twice and no sale lost, but 497,345 of 1,844,723 buyers gave up after 60 s |
| aa94214 | 1 | history | 2,022,716 answered, all keys linearizable. One needed more than the checker's minute, and was checked alone |
| aa94214 | 1 | sale | 1,883,524 claims, clean. The same programs as the run that failed, so no remedy for it |
| a589e28 | 1 | sale | 1,719,815 claims, clean, on 16 otherwise idle cores. The cache is unchanged, so no remedy either |
| a70bcde | 1 | sale | 1,695,875 claims, clean. This and the rest had 3 or 4 cores of a busy machine |
| a70bcde, no `TCP_RTO_MIN` | 1 | sale | 1,720,061 claims, clean, but **14,689 errors at unharmed servers** |
| e61fafa | 1 | sale | 1,709,095 claims, clean, but **18,276** such errors |
| e61fafa | 1 | history | 1,604,920 answered, all keys linearizable |
| f0c0517 | 1 | sale | 1,701,702 claims, clean, but **17,335** such errors |
| f0c0517 | 1 | history | 1,661,252 answered, all keys linearizable |
| 14c7568 | 1 | sale | 1,642,212 claims, clean, no such error |
| 14c7568 | 1 | history | 1,524,808 answered, all keys linearizable |
| 14c7568, no `TCP_RTO_MIN` | 1 | sale | 1,717,133 claims, clean, no such error |
| 88e9076 | 1 | sale | 1,642,917 claims, clean, no such error |
| 88e9076 | 1 | history | 1,583,636 answered, all keys linearizable |
| 2e23656 | 1 | sale | 1,629,437 claims, clean, no such error and no `BUSY` |
| 2e23656 | 1 | history | 1,552,130 answered, all keys linearizable |
| cb11c4b | 1 | sale | 1,651,380 claims, clean, no such error and no `BUSY` |
| cb11c4b | 1 | history | 1,549,632 answered, all keys linearizable |

**The probes** shared threads with up to 100,000 buyers. The servers' logs showed whole groups while the harness still
waited for them. Probes and faults now have a thread of their own (57e9da4).

**The undecided keys** had up to 56 operations overlapping, in a stall of nine seconds, and the search is exponential in
that. A key is now replaced by a fresh one when 16 of its operations are in flight (aa94214). No operation is dropped,
and both sabotaged caches are still caught. Reading the code for a cause of that stall showed that every waiting
request woke 40 times a second, so a backlog slowed its own recovery. That was fixed in the same commit; it was not
shown to be the cause.

**Errors at servers that were not being harmed** were about 13,000 in each early run on busy cores. The logs show why. A cut of 240-460 ms
heals, but TCP does not retransmit before the member is evicted. The next fault then finds a view of two, and leaves a true minority. The cure is
in the protocol, which now [redials sooner](patience.md) (d6ab5b4). In sales of 24 faults it happened in one run of four at a70bcde, all four at
f0c0517 (we do not know why batches made it likelier), and none of four at 14c7568.

## The failure under CPU starvation

This is what was known before [batches](cache-batches.md), which made it rarer, and [shedding](cache-shedding.md). Their entries have the later starved runs.

In the run that failed, views kept forming and probes were answered, while 4.6 million attempts timed out. To get the same,
give `sale --faults 20 --operations 400000` (seed 1) a `--program` that wraps the cache in `taskset`, so that all six servers
share one core with some `while :; do :; done` loops. Two separate things collapse. We cannot tell which did in that run.

**The harness** dialled a server while holding the connection's lock, inside the buyer's one-second timeout. Once the queue
for the lock was a second long, each buyer to reach its head timed out in mid-dial. One run opened 31,690 connections in 57 s
while the servers had nothing to read; in another the harness had 54% of the core and the servers 11%. A dial now outlives its
buyer (a589e28), and starved runs opened at most about 11,000 in all. No limit, timing, workload or check changed, and the
starved runs still fail.

**The cache** collapses too. Up to 100,000 buyers each ask again every second, twelve times the sale's own rate, and their
abandoned requests stay queued: we saw 62 MB unread in the servers' sockets. All the work then goes to buyers who have left.

We built two kinds of shedding. Neither worked, so neither was committed.

1. *Queue inside the server*, where a command's age is known. Once a connection has been behind for 10 s (so that a view change
   fails nothing), answer `BUSY` to commands that have waited 400 ms. It passed its unit tests, but for every command it shed,
   hundreds timed out. Our reading is that tokio's budget lets a busy server read only about as much in a turn as it serves, so
   the backlog stayed in the socket, where it has no age.
2. *The same, with connections exempt from that budget.* This was worse: groups stopped recovering, presumably because reading
   and refusing took the time that the protocol needed.

Buyers never answered, of 400,000, with the corrected harness, one run each:

| the servers' core is shared with | no shedding | 1 | 2 |
| --- | --- | --- | --- |
| the harness and 2 loops | 201,763 | 232,750 | 113,338 |
| 4 loops | 241,175 | 298,159 | 917,970 of 1,126,167 |
| 6 loops | 326,065 | not run | a server had not recovered after 60 s |
| 1 loop, the servers at `nice 10` | 378,674 | 356,508 | a server had not recovered after 60 s |

Before the harness was corrected, eight of nine such runs failed; the one that passed had no shedding and 4 loops. Both kinds of shedding
were built on a slightly later library than the cache without. With no loops, a 12-fault sale passed with servers and harness
all on one core.

## 0.2.0

`sale` at a05df944, on six busy cores: 100 faults in 380 s, 3,037,381 claims and 309,584 sales, with none sold twice, lost or unanswered. Claims took 13 ms at p50 and 2,148 at p99.9. The first release's run had 1,883,524 claims and 192,285 sales.
