# Import, export, and seeing who is hot

A team that tried the cache could not get its keys in or out, and could not see who was busy: redis_exporter reported 0 keys on a server that held 40,000.

## Import and export

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who reads an RDB file? | The crate `rdb` 0.4.0; our own framing around the engine's reader of payloads; a private `redis-server` | The server. The crate passes over streams without decoding them, and computes no checksum. Our own reader would have to follow every new opcode. The cost: the program must be installed, the file must fit in memory, and one with a module's data cannot be read. |
| How is a large key read from the cache? | `DUMP`; each type's own scan; a snapshot from the operator port; a new command | `DUMPPAGE`. `DUMP` is held to one request's limits. Scans need five kinds of code, and cannot rebuild a stream's pending entries. A snapshot needs the operator's token. |
| How is one written? | Straight to its key; under a scratch key, and then renamed | The scratch key, so a key is whole or absent. Its name is random, since two imports that shared one would interleave a list. It lives for 60 s, so a killed import leaves nothing for long. |
| When is a key refused? | As it comes; in a pass of its own | Three passes: check, copy, verify. The last reads both sides afresh, so it also finds a program that still writes. That is most of the cost below. |
| Following a live Redis | `PSYNC` | Not built. Writers must stop for the whole copy. |

A deadline may differ by a second, and by more if the cache has the later one, since it postpones deadlines after a freeze. The report counts those.

### Times

One run each, with no LTO, into a durable group of three with its files in memory. All ran on eight cores of a machine whose load was 40 to 200, so **only large ratios mean anything**.
`MIGRATE` is Redis 7.0 to Redis 7.0, a thousand keys at a time, with no check, replica or disk.

| Keys | `import` | From a file | `export` | To a file | `MIGRATE` |
| --- | --- | --- | --- | --- | --- |
| 1,000 strings | 0.12 s | 0.10 | 0.14 | 0.25 | 0.03 |
| 1,000,000 strings with deadlines | 49 | 62 | 27 | 30 | 22 |
| 100,000 hashes of 10 (three cores) | 12 | 14 | 5.6 | 6.7 | 2.3 |
| 200 strings of 1 MiB | 17 | 17 | 9.7 | 12 | 2.4 |
| 200 lists of 2,000 | 3.1 | 7.5 | 3.3 | 3.2 | 0.02 |
| A sorted set of 1,000,000 | 16 | 17 | 7.5 | 9.2 | 2.0 |
| A stream of 500,000 | 9.2 | 8.4 | 5.0 | 4.4 | 0.11 |

The first timing showed the sorted set to be the worst in seconds lost: a round trip for each page, in each of three passes. Asking for up to 32 pages ahead took its export from 19 s to 7.5, and its import from 21 to 16.
The lists and the stream were timed only afterwards, and are now the worst by ratio. Redis moves their packed bytes as they are, where the cache makes an edit of each element. Each large key also still takes its own few round trips, in turn.
For small keys the client takes about 16 µs of CPU each, and its profile is flat.

## Seeing who is hot

- **`SLOWLOG` times the wait for the reply**, not the execution. A client's server does not know the second, and on a replicated store the first is what hurts. In an overload everything is slow, so it copies at most 1,000 requests a second.
- **`HOTTAGS` samples.** A table of every tag has no bound, and a fixed rate is either useless when quiet or costly when busy. So the gap doubles after each 2,048 samples, up to 256, and starts again every 10 s. It counts only a command's first key.
  One tag can hold several users' keys, so it is only for users who may read all.
- **`INFO` leaves out what is not kept**: hits, misses, expirations, traffic, CPU and `avg_ttl`. redis_exporter 1.45 now gives 54 figures. `LATENCY` answers emptily, or each scrape would add to the errors that it reports.

Under pipelined claims over 100,000 tags, the functions of the sampler and the slow log were 0.6% of a server's `perf` samples, in a build with no LTO on the same crowded machine, where many requests were slow. Throughput was not compared on a quiet one.

| The server's CPU for one command, in µs | The cache | Redis 7.0 |
| --- | --- | --- |
| `INFO`, with 1 and 9,000 clients | 4, 10 | 27, 31 |
| `CLIENT LIST`, with 1 and 9,000 | 3, 18,900 | 4, 17,500 |
| `SLOWLOG GET`, empty and full | 1.5, 1,040 | 1.1, 1,370 |
| `MEMORY USAGE` of a string, and of 300,000 members | 3.7, 3.8 | 1.2, 1.0 by sampling, or 51,000 exactly |
| `HOTTAGS`, with a full table | 60 | |

I had guessed 0.5 µs for a line of `CLIENT LIST`, and it is 2. At 100,000 clients that would get a member evicted, so it refuses beyond 20,000.

## A consumer that slept through a rewind

Its probe was `XREAD` from the ID at which its group had stood, which `XGROUP SETID` or a flush makes stale. To send the command itself each second would write to disk, and give idle consumers `INDOUBT`.
The rule now is that a probe asks just what its command asks, and remembers nothing. `XUNREAD` is that read.

## After [the testing](2027-01-10-testing-moving-in.md)

Two finds lost sales, and both were mine for trusting a source: the start of an append-only file, and a replica with no link. Both are refused now. The rest of its table is cured too, but for a module's data in a file, which is a stated limit.
An import that must evict is refused like one that does not fit. **That check still adds up all groups, and is made only at a server that is in every one.** Elsewhere a full group answers `OOM` half way, or evicts.

## What moving in had to show

| | |
| --- | --- |
| New commands answer as Redis does | Shown. `MEMORY USAGE` is in the random comparison, apart from its number. `SLOWLOG` and `CLIENT LIST` have a scripted one with Redis 7.0. The list has 17 fields, and not all of Redis's, and in RESP3 it is a plain string. |
| They have limits, and are timed beside Redis | Shown, but only on a crowded machine. |
| BullMQ and RQ run jobs through a failover | Shown again with these commands: 200 jobs in each of two modes, and 40. |
| A page whose commands a test types | Shown, by `tests/cache-moving-in.sh`. |
| Java members keep the five promises | Not run again here: see [its entry](2027-01-10-a-java-library.md). |
| No fault from the field or of size still shows | Not shown here. Those scripts were not run again. |

Also unshown: TLS to Redis, a Redis Cluster that is moving slots, and a full disk during an export.
