# The cache's router

## The problem

The request path was a circle of 18 files, with a task, a channel and 17 allocations for each command. It had three overload rules and three measures of slowness, and the simulator could run none of it.
Four cases from outside failed: a rush of TLS clients, waiting `MGET` clients, a long pipeline, and `CLUSTERDOWN` from a healthy group.

## The design

`viewsync-router` is one state machine: bytes from clients and messages from servers in, actions out. `viewsync-resp` gives it each read of a socket whole (`Conversation`). The sidecar keeps the older `Session`.

| old rules | the one that replaces them |
| --- | --- |
| Ask for a batch's fate, set it aside, hold its keys | Send the same batch to whoever owns the group, until one answers. One that surely did nothing is taken apart |
| Two queues, hashes of the keys in flight and in doubt | A connection has requests in one batch at a time, for each group |
| A deadline for each request, with five corrections | A request fails only if its group has answered nothing for the whole of its wait, by a clock that stops while the server is paused |
| Arrears, a fleet's load, futile commands, a narrow window | A deadline that the user sets |
| Close the client that holds most replies | Stop sending requests, and close only a client that has stopped reading |
| 256 callers that have yet to authenticate | As many as there are free places |

**Relays.** These were counted, and only the second was built.

| way to 150 owners from 600 servers | connections | hops |
| --- | --- | --- |
| direct, or through a fixed member of each group | 90,000 | 1 or 2 |
| one relay for each 32 servers | 3,400 | 2 |
| a relay at each end | 850 | 3 |

A relay keeps no state of the group: it passes an encoded question to a named server. The same message goes around a dead path.

**Messages** are edits, so a server follows an owner from a position. Following any member was dropped before it was built, since a member can apply a decision long after the owner has answered it.
A subscriber must follow every group, because Redisson and Spring publish from scripts, to channels that need not belong to the script's group.

## What went wrong

- **A resent batch waited for a new round.** With every connection reset each 50 ms, rounds took 300 ms, and no attempt saw its own end. The test of reset links gave `INDOUBT` in two of eight runs. My first guess, that the router changed its path too eagerly, was true and was not the cause. An owner now answers a settled batch at once.
- **A fence was given up on at every poll**, since it has no requests to wait for: 597 fences in half a second. A step-by-step test and the simulator found it within minutes of each other.
- **"An invalidation too many does no harm" was wrong.** A write from before a read used up the read's registration, in 3 to 4% of such pairs. Lettuce handles that invalidation before it stores the value, and then keeps it for ever. An answer now says which changes its requests had seen. `NOLOOP` is still ignored, which is safe, since that invalidation follows a real change.
- **An empty socket does not mean that a client has caught up.** Once refusals were cheap, the server read faster than the generator could write its backlog, and each empty read began the deadline afresh. The p99 rose to 2.1 s and stayed there after the overload, in one run of three. A connection must now keep up for 50 ms.
- **The way around a failed relay was itself a storm.** At first a server fell back to its row's second server and then to direct calls, and a search asked another member every 25 ms, each of which the relay had to dial. One relay reached 522 open files in a cold start.

## Measurements

These are from a quiet 32-core machine, with groups in memory. Each cell has three alternate runs.

A group of three, offered an open-loop load on 12 connections spread over its servers: half `SET NX` of 200 bytes, and half `GET`. The second build has a window of 256 KiB and not 1 MiB, refuses a late command before queueing it, and skips two comparisons with an empty prefix. Those were not measured apart, and together they are within the noise.

| | the first build | the second |
| --- | --- | --- |
| p99 at 350,000 a second, in the last half second of two, in ms | 62, 20, 3 | 4, 11, 3 |
| answered of 700,000 a second with no deadline, in thousands | 322, 390, 582 | 509, 476, 534 |
| answered in time of 1,500,000 a second for 4 s, with `deadline_ms = 200` | 459, 491, 529 | 414, 386, 538 |
| back to a p99 under 10 ms within a second | 3 of 3 | 2 of 3, which led to the 50 ms above |

600 servers with `--buyers any` at 10,000 a second, on the second build: one run had a steady p99 of 17 ms, 1,429 ms in its warm-up, and 396 ms during faults. **The other two had not finished after 110 s**, with every core busy.
The machine's vCPUs waited 5 s for its host in the first, and 162 s and 199 s in those two. The changes to relays above came after this.

Three runs of 48b911e0, which has those changes and others. Groups are durable unless it says otherwise, with their data directories in memory.

| | 1 | 2 | 3 |
| --- | --- | --- | --- |
| three servers: p99 at 350,000 a second, in the last half second | 65 | 20 | 23 |
| answered of 700,000 with no deadline | 412 | 476 | 449 |
| answered in time of 1,500,000 with the deadline | 418 | 465 | 429 |
| the same in memory | 536 | 565 | 471 |
| 600 servers, `--buyers any`: p99 in the warm-up, steady, and during faults | **not finished in 80 s** | 331, 19, 168 | 328, 42, 235 |
| most open files in the warm-up | | 229 | 227 |
| vCPUs' wait for the host, in seconds | 39 | 4 | 55 |

The group of three evicted nobody, and was answering all of 80,000 a second within a second. After the first half second its p99 was under 70 ms, well inside the deadline:
a connection that stays behind has commands refused that have themselves waited less.

**The fleet can still collapse when buyers ask any server.** It uses 25 of the 32 cores when it is well. In the run that failed, members logged 2,296 losses of touch, against 100 in the others.
What began it was not traced. No deadline was set, and none would have helped if no connection had 16 KiB unanswered. Look first at the links between members: in a fleet of 100 that was overloaded on three cores,
they went around "slow" paths 1,271 times, and each of those is another TLS handshake.
