# P225: a durable cache server's memory doubles under faults

**Found by** [the outside check](../2027-01-09-checking-listeners-and-durable-caches.md). [The ring](../2027-01-09-one-ring-for-a-server.md) cures its cause: the script below now has 12 threads, and not 91. The long check has not been repeated.

**How it shows.** `check/run full --only cache-small-durable --seconds 480 --seed 207390736` breaks `no-creep`. These are the figures of a server in three groups that is never killed, from a debug build.

| run | MiB resident at the end | also |
| --- | --- | --- |
| as it is, twice | 52 | 19 of them are the program's code. The rest went from 17 to 34 as its threads went from 12 to 20 |
| under jemalloc's profiler | 54 | what was in use went from 3.2 MB to 5.8 |
| with at most four threads for blocking calls | 37 | `no-creep` held |

**Cause.** It is no leak. Slow disk calls add threads to the runtime's pool, none of which ended while the logs were busy, and each kept about a megabyte, presumably in the allocator.

**Why that cap was not kept.** Four calls that hang would stop every log, [as lookups once did](2027-01-09-h45-lookups-fill-the-pool.md). A thread of its own for each log's appends would let the pool's threads end. That was not built.
It would also cost a megabyte for each busy group on a fast disk.

**Test.** `tests/bugs/memory/a-slow-moment-leaves-its-threads-behind` shows the cause in 20 s: all of 91 threads were left. The pool hands each call to the thread that has waited longest, so none is idle for long enough to end.
