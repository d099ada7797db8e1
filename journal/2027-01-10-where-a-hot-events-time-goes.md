# Where a hot event's time goes

## The problem

Five members of four cores answered about 400,000 unpipelined requests a second, against 500,000, and a depth of 16 lost to Valkey. **Both are still so.** [The manual](../docs/cache-performance.md) has the figures and the command.

## The time, beside the limit

CPU time is the kernel's count for each thread, over 2 s of each of three runs on 32 cores. Builds have no LTO. A request has no phases that machines finish, so its tail is given by percentile.

| | 5 × 4 cores, 19,900 × 1 | 3 × 5 cores, 3,072 × 16 |
| --- | --- | --- |
| Rate | 379,000 | 861,000 |
| The limit: all the servers' cores, over a request's CPU time | 480,000 | 2,050,000 |
| The same if the groups' thread cost nothing | 690,000 | 3,800,000 |
| The generator's own limit, on 12 cores | 480,000 | 2,700,000 |
| p50, p99 and p99.9, ms | 52, 80, 95 | 54, 121, 141 |
| The groups' thread | 99% busy, 13 µs a request | 97% busy, 3.4 µs |
| The fronts | 2.2 cores of 3, 29 µs | 1.1 cores of 4, 3.9 µs |
| Of the groups' thread: kernel, and the C library's copies and comparisons | 7%, 4% | 8%, 11% |
| Of a front: kernel | 68% | Not profiled |
| Disk | None: files are in memory | |

The median is only the queue: 19,900 requests under way at that rate. The slowest 1% take half as long again at a depth of 1. They are probably the 1% of writes, which pass through the owner's queue too, but requests were not timed by kind.

**Unpipelined, the servers are within 1.3 times of their limit, and that limit is below the target.** So is the generator's. 500,000 within 25 ms needs a cheaper socket as well as a cheaper router, and more than one machine to show it.
At a depth of 16 the gap is 2.4 times, and all of it is the one thread.

That thread's profile is flat. At a depth of 1 the largest entries are allocation (5%), finding a connection (4%), a mailbox's visit (4%), sealing a reply (4%), finding keys (4%) and copying (3%).
At 16 they are finding keys (13%) and copying (9%). The same work takes a quarter of the time when 16 requests share a connection, so three quarters are a connection's own cost.

## What was tried

Thousands a second at 19,900 × 1, in turn. In the first sitting the machine's cores waited for the host a sixth of the time, and in the second about 3%.

| Change, by itself | First sitting | Second | Kept |
| --- | --- | --- | --- |
| None | 340, 275, 272 | 368, 396, 368 | |
| A front that has run out of work naps for 0.3 ms. In the second sitting, only while the desk's pass is long | 357, 295, 361 | 369, 418, 357 | Yes |
| The desk wakes fronts once a millisecond, not five times | 301, 289, 250 | | No |
| [A small reply counts as written when it is handed over](patches/replies-written-in-advance.patch), which saves one visit of three | 308, 253, 313 | | No |
| That, with naps | 288, 273, 314 | | No |
| Those two, with huge pages | 199, 352, 355 | | No |
| Naps, and a lone reply skips the queue of blocks | | 399, 354, 379 | Yes |
| Those two, and [each connection is prefetched](patches/prefetching-connections.patch) | | 404, 350, 376 | No |

**None raises the rate by more than the runs differ.** Naps gained in all three runs on the starved host, where a wake-up is dearest. What is kept shows at 300,000 a second, where it was better in each pair's median:
22, 32 and 26 ms against 27, 37 and 29. The p99.9 was 51, 82 and 57 against 75, 77 and 65. The two changes were not timed apart there. At a depth of 16 naps changed nothing (753 and 749), and nor did huge pages (702).

**Wrong guesses.** That wake-ups were a fifth of the thread, and so naps would give a fifth more: the kernel's share did fall to 7%, and the rate did not follow. That fewer visits or a prefetch would save misses of the processor's cache.
Perhaps the misses that count are on lines that a front has just written, which neither touches. That is untested.

## What stands in the way

- **Parsing and reads on fronts** are the only cure for a depth of 16. Seven members of two cores get 1,015,000 meanwhile. There one server's thread is full, probably the owner's, and the others are at two thirds, so try `--spare-owner`.
- **The tail below the ceiling.** At 300,000 a second, four fifths of it, the groups' threads are still 90 to 100% busy, and the median is 26 ms. Why is not known. A lead: a mark's messages wait at an owner that has clients too.
- **Eight members carry 5.8 times one**, in each of three pairs of runs. The owner is a third busy and the members' cores are full, so each request costs more. They share the host's caches with a generator that is five times as busy.
- **Overload on 2,000 connections kept 67%**, in one run of 30 s in which the host was a little starved. It closed 55,000 connections, each of which came back with a TLS handshake, against 3,600 on 64. Its first seconds, at half load, were already bad. An earlier run of 8 s kept 102%.
- **The cost to writers, to one core and to 600 servers is still unmeasured.** `viewsync-load --programs` drives 0.3.0 too: compare `bulk`, `bulk --depth 1` and `steady --cores 0/1/2`, and then `viewsync-onsale fleet run --buyers owner --rates 80000 --faults 0`.
- Valkey had one setting of `io-threads` in each row, the better of two in [earlier runs](2027-01-10-fronts.md#figures). On four cores some of its 19,900 connections were still getting in.
