# The cache moves what is left in sparse pages

**The problem.** A group with a limit of 1 GiB was filled five times, each time with larger values, and 95% of each filling was deleted. It never reached its limit. The process reached 3,540 MiB, and kept 3,053 for 217 MiB of keys.

**The cause.** After the first round, 47 MiB of keys held 992 MiB, two seconds after `mimalloc::collect`. mimalloc keeps one size in each page of 64 KiB (512 KiB for sizes from 10 to 80 KiB).
With 50 values in a page and one in twenty alive, 92% of pages have a survivor, and no other size can use them. A count of the keys' addresses by page confirmed it, and moving them cured it. So it was neither a leak nor slow purging.

## Options

| Option | Outcome |
| --- | --- |
| Another allocator | Not built. jemalloc's smaller slabs and glibc's coalescing would help these sizes. But no allocator can return a page with a live value in it, so small values, or a large step in size, would still fail. The hot path would change too |
| Count resident memory against the limit | Not built. Members would disagree about `OOM`, and a group would be full with a fifth of its keys |
| mimalloc's `mi_unsafe_heap_page_is_under_utilized` | Useless, by its source. It says no for a page that is in no thread's queue, and version 3 abandons each page that fills |
| Copy everything, blindly | By arithmetic, pages that are `u` full end as `-ln(1 - u)` of their number. That stops gaining at 63%, or 1.6 times the data |
| Copy everything to a new heap | Keys are in the order of their hashes, so old pages empty only at the end, and the peak is both heaps |
| **Count the data in each page by its addresses, then move what is in pages under 5/6 full** | Chosen. It needs no unsafe code, and adds nothing to a request |

The engine's sweep builds a copy of what moves and of the path to it, and swaps the root. So snapshots and the undo log cannot tell, and it needs no case for shared nodes. While a snapshot is held, old copies stay until it ends, which is within that allowance.

Sweeps begin only when resident memory beyond the counted bytes has grown by a sixteenth of the data, or 8 MiB. Small keys take less than they count, so a cache of seats does not sweep until many are removed.

**A wrong guess.** At first a sweep lowered the "usual" excess by what it had gained. But deletions went on behind its cursor, while the rounding of the deleted values vanished, and the two cancelled: one run ended at 415 MiB for 217. Now only a sweep that gains little sets what is usual.

## Figures

One server, a limit of 1,024 MiB, single runs on three cores of a busy machine. Memory is in MiB.

| Load | 0.3.0: peak, and at the end | Now | Keys at the end |
| --- | --- | --- | --- |
| Five sizes from 1,000 to 6,000 bytes, one in 20 kept | 3,540, 3,053 | 1,145, 266 | 217 |
| 100, 1,030, 20,000, 600 and 70,000 bytes, by scripts at full speed, one in 20 kept | 4,311, 3,636 | 1,160, 249 | 216 |
| The same, one in 2 kept | 1,628, 1,620 | 1,159, 883 | 921 |

In the last two, the server's CPU went from 72 to 91 s, and from 41 to 49 s. A buyer beside that load went from 60 to 65 ms at p99.9, and from 54 to 59. Those include all other changes since 0.3.0, and builds ran on the same cores.
The allocator is unchanged, so a server that frees little pays only one read of `/proc/self/statm` in each 100 ms.

## Dead peers' replies

Each member kept all replies of the last ten seconds, and up to 8 MiB of older ones for a router that was paused. Those of dead processes filled that: after 200 restarts of its peers, a server's snapshot had 8,466 KiB for 199 KiB of keys.

- **A bound of 1 MiB on the older ones** was tried first, since it needs no new field. It left 5,376 KiB, because forty restarts fit in ten seconds. It stays, for peers that never return. The cost: a router that wakes after over ten seconds, and has to ask again, is more likely to answer `INDOUBT`.
- **A forwarded batch now names its process**, in about 16 bytes that older builds skip. A record of a server's next process drops the replies to its last. The records stay, so a mistake here could cost an `INDOUBT`, and never a second execution.

## The script measured the history too

On a quick machine `dead-peers-replies-are-kept` ended within 2 s of `init`, and found 2,445 KiB where a slower build had 491. The difference is the 2 MiB of recent messages that a member keeps while joiners may come, which a stop saves.
The script now lets that lapse first, and has the same limit. It finds 491 KiB on both builds, and still 7,327 on 0.3.0.
