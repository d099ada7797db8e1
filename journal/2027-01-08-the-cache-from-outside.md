# The cache from outside: a faster on-sale, a checkout, and stock libraries

## The generator

The fleet's buyers each had a task, a timer, a shared lock and a stock client's allocations. In earlier overload runs replies lay unread in their sockets while cores were idle.

| option | |
| --- | --- |
| divide the events among threads | Not built. It gives a server a connection for each thread, so one group's stall would no longer hold up another's replies. That is an easier load |
| one thread for sockets and buyers | Not built. At 80,000 a second, most requests are a system call, which is more than a core |
| one thread for the buyers, and a task for each connection | Chosen |

It takes 1.1 cores at 80,000 a second beside 600 servers, and 1.5 at 700,000 against three. It sent no request more than 18 ms late. The old one's cost was not measured.
With one seed, old and new both make 2,920 sales on 24 servers, with a p50 of 3.3 ms, and a unit test holds its bytes to the stock client's. It sends no `CLIENT SETINFO`, and the judge now reads with `MGET`.

**Buyers who retry for ever cannot be back to normal in 2 s,** since 30 s at three times the ceiling leaves 60 s of work. So a buyer of the overload asks twice and leaves. Its retry comes on top of the arrivals, so the servers see about five and a half times their ceiling.

## 600 servers

One run each, before groups were durable by default and before the data path was rewritten. `docs/cache-fleet.md` has the table.
With buyers at the owner, 20,000, 40,000 and 80,000 a second took 20.5, 24.6 and 27.0 cores, with p99s of 23, 30 and 48 ms (27 s of vCPU wait). So the cost is in rounds, and not in requests.
At 80,000 the machine was 11% idle. The kernel had 33%, of which 12 was waking and switching, the protocol 12, tokio 8, the library 6, the allocator 5, TLS 5, the router 2.7, the cache's glue 2.5, the engine 2.4, the replica 2.0 and `owners` 1.3.
During the faults, 87 attempts at unharmed servers took over a second with buyers at the owner, and 425 with buyers at the event's servers. That was not traced.

**The overload runs and the figure on disk were not made on 32 cores.** On two cores shared with the buyers, a debug build of three servers with a deadline of 100 ms was offered 600,000 a second for 3 s. It answered 175,000 a second in time. With two other fault tests on those cores, and durable groups, it answered 3,000. Neither run misled a buyer or evicted a server.

A lone group of three had a p99 of 1.1, 2.2, 3.7, 28 and 415 ms at 10,000, 200,000, 350,000, 500,000 and 700,000 a second.

## The checkout

I first had `buy` answer `lapsed` and write nothing. But a buyer who times out leaves copies of `hold` and `buy` in a paused server's socket, and those could buy the basket after the buyer had been told otherwise. So the order records either answer.

**The first run of 100 faults at stable failed:** a buyer had no answer in a minute. It was a debug build on two cores, which it shared with a compiler. From about the 46th fault the servers were starved.
On one core at twice the rate it happens within a minute, and a profile shows the buyers and the owners sharing the core, with nothing out of proportion. That is the known retry storm, and by default there is now no deadline to end it.
That run ended before it judged the seats. The checkout now counts such buyers and goes on.
The same run passed on a later build, with durable groups, while the whole of CI had just started on the machine. Nothing was done about the storm, so that is no cure. A killed server then took up to 9.8 s to be back in all its groups, which was not traced. The run at committed passed the first time, before groups were durable.

## Planted mistakes

Three of the six were missed at first.

| mistake | why it was missed | keys rejected in the end |
| --- | --- | --- |
| a new owner serves too soon | The engine's sequence check halted the group within 3 s, before any wrong answer. So did its check that an edit fits. The patch now takes both out | 1 of 2,010 |
| reads with no barrier | With one owner, a read waits behind any unsettled write, and a cut nearly always finds one. Keeping clients' writes from the victim did not help, since the others forward theirs. Writing seldom does | 13 of 1,292 |
| a batch runs twice | It was missed at 8,000 a second on starved cores, and caught at 3,000, with the patch moved into the ledger. Which of the two mattered is not known | 372 of 1,957 |
| a view begins too soon, also without the engine's checks | | 80 of 2,000 |
| no deputy | | 819 of 9,033 |
| `WATCH` is ignored | | 266 of 1,000 |

Faults used to hit any server, since each owned keys. They now aim at owners. At stable the same two servers own all three groups again after each fault, so only the group of five loses a follower there. The fleet's on-sale harms any member.

## What the libraries found

- **Lettuce's near cache went stale for ever.** It reads and then stores, so it loses an invalidation that comes straight after a reply. With Redis that takes a concurrent write. Here an earlier write did it, if the reader's server heard of it late: 3 to 4% of reads, and none of 1,800 since the router compares the two. node-redis and rueidis were not affected.
- **Redisson under Sentinel could take no lock.** It probes with `WAITAOF`, and forgives only Redis's own words for an unknown command. The cache now answers it.

## Redis's own tests

Sixteen files of Redis 8.8.0's suite were run against three cache servers, with `--singledb --ignore-encoding --durable`, and without the tests that need `DEBUG`, replication, saving or a memory limit by their tags. None of it is kept here.
In a scratch copy, `CONFIG` was answered on the client's side (but for keyspace events), as were `FUNCTION FLUSH` and any `INFO` or `MEMORY` outside a test. Reads were given a timeout, and the half of the scripting tests that uses functions was left out.

Redis itself passes 1,464. A test counts as one for our commands if, against Redis, it sent only commands that the cache has, or `CONFIG`. That leaves 1,218. The others mostly block, or expire single fields.

| | of 1,218 | of all 1,464 |
| --- | --- | --- |
| at first | 1,006 | 1,014 |
| with `DIGEST`, `IFDEQ`, `MSETEX`, bits, `HGETDEL` and `AGGREGATE COUNT` in the engine (83), and the router's changes to tracking (6) | 1,095 | 1,103 |

Two more would pass if an error about a string's size had Redis's words, which would make 90% and help nobody. What would help is `NOLOOP`, and keyspace events for each command. Those need a decision to say which client and which command made an edit.

The random commands found one mistake in the new commands: a `SETBIT` that changed nothing stopped a transaction that watched its key.
