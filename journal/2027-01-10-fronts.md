# Fronts: a crowd's sockets and TLS on other threads

## The problem

A server did everything on one thread, and carried about 30,000 unpipelined requests a second. Five members of four cores carried 151,000. The target is 500,000 from 20,000 connections, with a p99.9 of 25 ms.

## The options

| Option | For | Against |
| --- | --- | --- |
| A router, and a frozen copy of the data, on each front. This was the design | Everything scales with cores | Passes, fences, feeds, `REDIRECT`, blocked clients, memory limits and overload are all a server's. Each would need a rule across threads that the simulator does not run. Not tried |
| Fronts call the one router under its lock | No new code | Five lockings a request, and a front that loses its core holds up the group. Not tried |
| **Fronts have sockets and TLS, and one router stays on the groups' thread** | No rule of safety moves. A read checks its piece and owner where it did | Parsing and reads stay on one thread |

I chose the third because the design's profile gave execution 3% of an unpipelined request, and I put the router at 3 µs. **That guess was wrong: the thread spends about 12 µs a request, and is the bottleneck.** So reads and parsing on fronts are not built, and the target needs them or a cheaper router.

The first 64 connections stay on the groups' thread, so a server of a fleet, which has few, starts no thread and wakes none. After that a front starts for each 64, up to one for each other core, at least one, and at most eight. Each accepts for itself, so newest first still holds.
A mailbox holds one read, and the router takes from it as it would from a socket. `Haste` is gone: on one core too there is a front, and the kernel lets the group in.

One promise did need a change. A redirected invalidation followed its reply only because one thread wrote both sockets in order. It now waits until the reply is written, and after 0.3 s a null one is sent, as behind a stalled reply.

## Figures

`viewsync-load` with TLS on a quiet machine of 32 cores, 12 of them for the load. Builds have no LTO. The limit on open files allowed 19,900 connections. Thousands a second; one figure is one run.

| Five members of four cores, 19,900 × 1 | Rate | The groups' thread, and three fronts |
| --- | --- | --- |
| Before | 151 | 100% |
| Fronts | 366 | 100%, 190% |
| The same with four fronts, or with slices of 1 ms and not 0.25 | 344, 324 | |
| And connections by hash, backlogs inline, and one turn for the thread's own sockets in each pass. **This is kept** | 410 | 100%, 220% |
| And [prompt steps](patches/prompt-steps-on-fronts.patch) | 394, 395, 415 | 98%, 210% |
| The same with four fronts | 370 | |

The three changes of the fourth row were not timed apart. Prompt steps put a small request's reply ahead of new input, while its connection is still in the processor's cache. They gained nothing, so they were taken out again. **All the figures below, and those in the manual, still had them.**

| | Now | Beside it |
| --- | --- | --- |
| Paced at 300 | 299, p50 19 ms, p99.9 40 | |
| Paced at 400 | 393, 399, 399, p99.9 215, 68, 106 ms | |
| Paced at 450 and 500 | Falls behind | |
| Valkey 9.1 on four cores, with 3 and 4 `io-threads` | | 83, 134 |
| Three members of five cores, 3,072 × 16 | 846, 927, 797 | Valkey on 15 cores with 4 and 8: 1,131, 1,260 |

Valkey accepts one TLS connection a cycle by default. By its latencies it had only about 3,000 of the 19,900, and 1,200 of the 3,072, which probably favours it. `bench/valkey` now lets it take 100, and has not been timed since.

| Three members of one core | Before | Now | No front, slices of 0.25 ms |
| --- | --- | --- | --- |
| 1,920 × 1, at all | 87, 86, 84 | 91, 93, 86 | 87, 82 |
| 1,920 × 1, at the owner (an earlier build) | 34, 26 | 36, 33 | 20, 22 |
| 384 × 16, at the owner | 312, 301, 236 | 285, 255, 263 | 148 |
| 24 × 512, at all | 288, 313, 287 | 316, 331, 327 | 285 |

**So one core loses 13% at the median for pipelines at the owner, against a limit of 5%.** The other rows gain. 600 servers were not timed. With under 64 connections their path differs only in a slice of 1 ms, and 48 connections on one core went from 23.7 to 25.4.

Five times the best goodput for 8 s, at the owner of three with four cores each, kept 98% on 64 connections and 102% on 2,000, changed no view, and was over in 1.2 and 1.5 s. It was not run for 30 s. Nor were the reconnecting crowd, eight members against one, or writers alone.

## Where the time goes

A front spends 25 µs on a request, over half of it in the kernel, and the generator 24. So 500,000 would fill the generator's 12 cores, and 3.7 of each member's four.

The groups' thread has no one hot spot. It misses the processor's cache on a connection's lines in each of its passes: input, the answer, output, and word that it is written. At a depth of 16, execution is about a fifth of it and copying an eighth.
**A fifth of it went in the kernel's wake-ups**, most likely of fronts that had just gone idle. [A busy front that naps](patches/fronts-that-nap.patch) needs none. That patch goes on top of prompt steps, has knobs for both, and is untimed. Try it first. Then count a small reply as written when it is handed over, unless its connection redirects.

## The collapse under buyers who hang up

It had nothing to do with marks. A trace showed the throttle working, and so lifting. The kernel's retries of all the ignored dials then came in together, and one server accepted 23,000 connections in about 3 s and served almost none, because accepting comes first.
They had all hung up before their first turn, and only clients that had been read from counted as giving up. So the throttle did not return. The same could happen at the very start.

| Change | Answers a second, on a busy machine |
| --- | --- |
| None | 2,356, 0, 0 |
| Fronts | 83, 0, 0 |
| And [a throttle that lifts by stages](patches/a-throttle-that-lifts-by-stages.patch) | 2,481, 0, 7,374 |
| **Fronts, and a caller that has gone before its first turn counts too** | 5,320, 4,192, 4,338, 6,329 |
| Both | 4,961, 8,117, 7,526, 6,381 |
| As it is now, six runs in a row | 10,001, 12,537, 7,462, 9,046, 6,272, 6,878 |

Stages may add something, but keep the door narrow for 3 s more, so they are left out. Where the port has a token, such a caller counts only if a client has been admitted from its address, or strangers could have the door narrowed. That case has no test under load.

## Not cured

"A flood of handshakes slows the groups" is about the port for peers, which fronts do not serve. The cure is still a thread that takes over a handshake once `tls/turns.rs` has used up a turn.

"Retries keep a starved cache behind" has eight connections to each server, so no front starts.
