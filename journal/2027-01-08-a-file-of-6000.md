# A file of 6,000 servers

The aim was memory and CPU within 1.25 times those with 600, and commands that take seconds. CPU is there, memory is not, and the slowest command takes half a minute.
Figures are from `bench/large-fleet`, with a debug build on two cores that the mocks share. Each is one run.

## A server

| | 600 | 6,000 |
| --- | --- | --- |
| Before, alone and not started: CPU | 0.67% | 2.13% |
| After, idle in its group: CPU, in two runs | 0.26%, 0.23% | 0.26%, 0.25% |
| MiB, 2 s after a reload, with names and `app` texts shared | 25.9 | 63.5 |
| 8 s after, with the allocator asked to collect, and no second copies, in two runs | 26.2, 25.2 | 34.9, 36.6 |
| The same with 8 MiB of keys | 42.9, 36.6 | 52.0, 49.6 |
| With the file parsed on a thread that ends | 23.3 | 34.9 |
| The same with 8 MiB of keys | 35.8 | 47.1 |

The CPU was a SHA-256 of the whole layout in every status, five times a second.
Most of the memory was the parser's, freed and never given back: mimalloc purges only while it is used. Collecting each second took a new server from 50.8 to 28.3 MiB, four seconds later. The peak is still 60 to 73 MiB.

I guessed that dropping the parsed `app` tables and the router's copy of the servers would save 3.5 MiB. Runs differ by more than that, so it is not shown, and neither is the thread's 2 MiB.
With `MIMALLOC_PURGE_DELAY=0`, and before those two, the gap was 8 MiB at the start and 11 after a reload. So the rest is probably small objects that pin pages among the parser's.
The cure would be a fleet in one arena, which changes `ServerSpec`'s public fields. It was not tried.

## The commands

A dry run sent each server the file and a census: 105 MB with 600 servers, and so some 10 GB with 6,000, which was not run. Now eight servers of each kind get those, and the rest an excerpt: 8 MB, and 84.
Eight is so that an ordinary small fleet is asked exactly as before.

| change | by itself, with 6,000 |
| --- | --- |
| `reload` fingerprints the file once, and not for each answer | 31 s of CPU without TLS, to 18 s with it |
| `init` spends no look too early, and asks for past rosters only where there are any | 62 s to 34 s, and 588 MB to 258 |
| an index of answers by group; one `/layout` for each digest; all shares in one pass | not measured apart |

What is left is about 5 s of CPU for each round of 6,000 statuses, of which 3 are TLS handshakes, all on one thread. `status` takes one round, `check` two, `reload` four and `init` five.
Keeping connections open between rounds, and more threads, are the next steps. Neither was tried.

## A release build, and more threads

These are b8bb7256 with TLS, on three crowded cores that the mocks share. Each cell is seconds by the clock, and then of CPU.

| | 600 | 6,000 | 6,000 with [a thread for each core](2027-01-08-a-file-of-6000-threads.patch) |
| --- | --- | --- | --- |
| `status` | 0.9, 0.4 | 6.9, 3.5 | 5.5, 5.2 |
| `check` | 1.9, 0.9 | 14.0, 7.2 | 15.0, 11.6 |
| `reload` | 3.3, 1.5 | 33.3, 15.0 | 28.3, 19.3 |
| `init` | 7.8, 2.5 | 40.4, 17.2 | 35.2, 24.1 |

The threads cost 30 to 60% more CPU for a gain that this bench cannot tell from noise, since its mocks are one Python process. They were left out.
A server with 8 MiB of keys took 34.4 MiB and 46.6, and an empty one 22.2 and 33.6. So the limit of 1.25 times is missed, at 1.35 and 1.5.
