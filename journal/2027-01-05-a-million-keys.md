# Holding a million keys, and giving them to a joiner

## The problem

With a million seats of 200 bytes, a cache server took 423 MiB where Redis took 320. When one of five members restarted, the others' buyers waited for up to 706 ms, against 19 ms with Redis.

A snapshot shared the store's 1,024 buckets, and a write copied its bucket first. So the first few hundred writes after a snapshot copied most of the store between them, on the donor's only thread.
Each key and each value also had an allocation of its own.

## Options

`bench/stores-trial` at ff34f74 puts a million seats into each, takes a snapshot, and goes on writing. These are single runs on a busy machine.

| store | MiB | put, get (ns) | the next 500 writes (ms) | MiB after 20,000 writes |
| --- | --- | --- | --- | --- |
| as it was: key and value apart, 1,024 buckets | 418 | 896, 689 | 72.1 | 640 |
| the same, with 16,384 buckets | 453 | 1,000, 788 | 6.8 | 615 |
| one allocation for each key, in a tree of 32 by 32 buckets | 287 | 798, 747 | 27.3 | 330 |
| **the same, 128 by 128** | 297 | 998, 813 | 3.5 | 325 |
| the same, 256 by 256 | 295 | 1,204, 998 | 2.5 | 309 |
| a persistent hash trie, from `imbl` | 387 | 711, 774 | 2.1 | 411 |
| each bucket one run of bytes | 459 | 1,136, 850 | 4.7 | 601 |

The tree of 128 by 128 was kept (6e1219b). A wider one slows every request to save a millisecond for each snapshot, and the trie needs more memory than Redis.
The donor encodes one part at a time, and lets requests run between parts. Buckets later came to keep each record's hash, and 42f1000 paid for that by making the pointer to a record one word.

**Huge pages** were tried in 42f1000, because a killed server's sockets close only when the kernel has freed its memory, which took 80 ms or more. They were taken out again in 161aa33,
since a silent owner's keys now move in about 25 ms anyway. They cost 10 MiB with a million keys, and 9 MiB at each server of a large fleet. Whether they save such a fleet CPU is not known.

## Results

Five servers and the load generator share four cores. A million seats are sold first, and then one server is killed and restarted, under 10,000 requests a second.

| | MiB | catch-up (s) | the others' p99 / p99.9 / longest (ms) |
| --- | --- | --- | --- |
| before, on more cores | 423 | 3.6 | 508 / 623 / 706 |
| with huge pages | 315 to 319 | 1.0 | 2.9 / 6.9 / 24 |
| with small pages | 306 to 307 | 0.7 | 2.3 / 7.2 / 29 |
| the same at ac26b0d, with other work on the four cores | 306 to 307 | 1.5 | **11.7** / 16 / 36 |
| Redis 7, just after that run | 314 to 319 | 2.2 | 5.5 / 9.8 / 24 |

The limits are 10 ms for p99 and 30 ms for p99.9, so the run on shared cores missed the first. No run sold a seat twice or lost a sale.
