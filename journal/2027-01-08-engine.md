# An engine whose owner changes its data in place, and can take that back

## The problem

No write of the cache could depend on a key's value or span keys, so a plain hold-then-buy sold 4 of 1,376 seats twice with no fault.
It needs scripts, transactions and collections. The old owner kept each unsettled key's whole new value beside the store, which for a hash of a million fields means copying it.

Four things must hold at once. Later commands run on top of unsettled decisions. Those can be thrown away. A request that passes a limit has no effect, though that is known only half way through it.
And a snapshot shows exactly the settled decisions, without stopping the owner.

## Where unsettled edits live

Only the last of these was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Whole values in an overlay, as before | `SCAN`, `DBSIZE`, `FLUSHDB`, the deadlines and the count of memory must each merge two layers. The owner applies everything twice |
| An overlay of single fields | The same, and so must every rank and range of a list or a sorted set |
| Two copy-on-write keyspaces, one settled and one ahead | Everything is applied twice, and the two drift apart until memory has doubled |
| A copy-on-write root for each decision and each request | Every write copies a path of five nodes, with a reference count for each child |
| **In place, with an undo log** | Chosen. Settling drops the front of the log, and discarding or refusing plays its back. A snapshot is a clone, on which the whole log is played |

Its cost is that the owner has no settled copy to read from, so a read waits for all earlier decisions, and not just its key's. With one owner and shared barriers it would anyway.

These followed.

- **Commands change things only through edits,** by the function that replicas use. A snapshot is a stream of the same edits, cut anywhere. So there is one meaning and one format to test.
- **One container:** a counted, copy-on-write B-tree holds keys, deadlines, fields, scores and lists. `imbl` has no rank in its ordered map. Ordered by a fixed hash, it gives scans a cursor that any owner understands, and never rehashes.
- **A version is the count of the group's edits,** so `WATCH` means the same at the next owner. "Missing then, and missing now" is not enough, since the client may have read the key in between. Removed keys share 16,384 versions.
  Snapshots carry none, and a joiner fails older watches, which costs a retry.
- **A read still removes an expired key with an edit.** Replicating a highest time seen would need no edit for each key, but one wrong clock would then end every later hold.
- **A script that raises an error keeps its earlier writes,** as in Redis. Only limits undo.
- **Replies are written as RESP bytes.** A read makes no allocation, a write 1.0 to 1.1, and a script with one call 19.

## Finding a key

All figures are from one core of a busy virtual machine, whose speed drifts by up to a factor of two. On it, a load that depends on the last takes 200 to 490 ns beyond 4 MiB, and an independent one 20.
A lookup among a million keys has three of the first kind, so that is the worst gap. These are ns at the owner, with a million keys, from `engine-costs commands`. Each pair of rows was run alternately.

| | `GET` | `SET` | `SET PX`, with random deadlines |
| --- | --- | --- | --- |
| [key and value apart, entries in the leaves](2027-01-08-engine-separate-allocations.patch) | 1,366, 1,455, 1,553 | 1,935, 2,404, 2,027 | 5,923, 5,365, 5,547 |
| one allocation for an entry | 1,242, 1,185, 1,062 | 2,342, 2,591, 1,769 | 5,151, 5,517, 5,247 |
| the same again | 1,514, 1,050, 1,400 | 2,604, 2,270, 2,367 | 4,988, 5,686, 4,610 |
| and a batch's keys prefetched, level by level | 1,071, 964, 820 | 1,948, 1,815, 1,246 | 5,465, 5,169, 5,176 |

I expected one allocation to halve the time. It gained a fifth on reads and nothing that shows on writes, but took a full group from 1,025 MiB resident to 713. (That patch is against a draft, and no longer applies.)
Prefetching gains about 30%, where I had hoped for two thirds. Deadlines and members are not prefetched, and that is the next thing to try.

## Beside Redis

These are µs, from one run, as "among 100 / among a million", with uniform keys, which is the worst case for the caches. Redis 7.0.15's figure is its own `commandstats`, which leaves out parsing and replication.
The owner's includes encoding and settling the decision. Redis 8.8 reports 0.2 for the large `GET`, probably because it prefetches outside that timer.

| | owner | replica | Redis |
| --- | --- | --- | --- |
| `GET` | 0.17 / 1.0 | | 0.16 / 1.3 |
| a claim that loses | 0.17 / 1.0 | | 0.12 / 2.1 |
| a new hold, `SET NX PX` | 2.2 / 1.8 | 1.0 / 1.3 | 3.1 / 8.2 |
| `SET` | 0.25 / 1.8 | 0.16 / 1.4 | 0.31 / 2.1 |
| `SET PX`, with random deadlines | 0.36 / 5.8 | 0.22 / 4.5 | 0.76 / 3.8 |
| `INCR` | 0.45 / 2.1 | 0.21 / 1.3 | 0.21 / 1.9 |
| `HGET` | 0.22 / 1.6 | | 0.58 / 2.0 |
| `HSET` | 0.56 / 2.7 | 0.35 / 1.7 | 0.68 / 2.0 |
| `SISMEMBER` | 0.18 / 1.6 | | 0.17 / 1.6 |
| `ZINCRBY` | 0.92 / 5.8 | 0.45 / 4.0 | 3.0 / 7.5 |
| `ZRANGE`, ten with scores | 3.0 / 4.7 | | 9.5 / 8.9 |
| `LMOVE` | 0.94 / 0.83 | 0.56 / 0.50 | 0.41 / 0.80 |
| `LSET` | 0.71 / 3.5 | 0.49 / 2.4 | 0.48 / 7.0 |
| a script that extends a hold | 7.1 / 8.6 | 0.37 / 1.5 | 3.5 / 6.7 |
| a script for a basket of four | 12 / 20 | 1.1 / 4.6 | 6.8 / 19 |
| `SET`, `GET` and `APPEND`, on 1 MiB | 1,265, 48, 15 | 228, none, 10 | 4, 404, 0.2 |

**A field of a large hash takes five times as long to change as one of a small hash,** against three times in Redis. That is waiting for memory: the edit is the same size, and nothing is copied.
**Scripts take up to twice Redis's time.** Their profile is flat, and is mostly mlua's safe interface. **A large `SET` is copied three times,** where Redis keeps the buffer that it read.

With 1 GiB (4.6 million keys), taking a snapshot behind 1,000 unsettled writes took 5 ms, and holding it took a write from 5.5 to 6.6 µs. Its 3,438 parts took 2.9 s to make and 7.6 s to load, and none took over 5 ms.
Expiring every key took 6.3 s, in calls of at most 4 ms. Two earlier runs each had one call of 56 to 59 ms soon after much had been freed. I suspect the allocator of returning pages, and did not trace it.

## How long a request may run

The first design counted steps for commands, and timed only scripts. But a step's price varied too much: a `ZRANGESTORE` of 180,000 members was within the count and took 324 ms, and members are evicted after 200.
Counting cannot bound a script either, since one instruction can join or compare megabytes. So the caller's stopwatch now covers every request, and is read each 20,000 steps. The count remains for simulators, and to refuse a large listing before it starts.
With a limit of 80 ms, the longest of 58 hard requests in `engine-costs stalls` took 146 ms, undoing included. One comparison of a 16 MB string of zeros takes about 100 ms and cannot be interrupted, so a script that begins one at 79 ms would come near an eviction.
The price is that a script cannot write 8 MiB in values of 128 bytes.

Lua's hook does not reach into C, so patterns and `string.rep` are rewritten in Rust, and `sort`, `insert` and `unpack` are wrapped. `xpcall` is built on `pcall`, since Lua 5.1 runs a handler with hooks off if a hook raised the error.

## What the comparisons found

Three runs of a million random commands, two beside Redis 8.8.0 and one beside 7.0.15, end with no difference but those that the crate's README lists, which the test skips. Three in ten of the replies are errors.
On the way they found that `ZREVRANGE` counted ranks from the wrong end, and smaller matters: `-0`, infinity times a weight of 0, `%1` after `()`, and `**` against an empty name.

Eleven files of Redis 7.2.4's own tests were run once, through a throwaway server that is not kept, and 895 of 961 passed. That leaves out tests of blocking, functions, `SCRIPT KILL`, `DEBUG` and replication.
Most failures need commands that are not supported. Scripting was worst, with 67 of 96. They showed two real gaps, which were then closed: `#!lua` lines, and `BYLEX` with scores that differ but names that ascend.
