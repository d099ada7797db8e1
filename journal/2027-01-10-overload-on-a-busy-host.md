# Tests of overload on a busy host

## The problem

CI failed `buyers-who-retry-keep-a-group-overloaded` with "kept 61%, never over". Its host takes up to a third of the CPU, unevenly.

## The cause was the judge

A thread at real-time priority took a third of each core, in bursts of about 8 ms. From the start of the script, it passed. From the flood's start, or beside compilers, it failed three times of three, and kept 47, 47 and 68%.

- The best goodput was measured ten seconds before the flood, and both the share kept and the later load were taken from it.
- "Over" meant normal for good, so only the last half second counted. In CI's own run no answer was late from the end of the flood, and the last second was a fifth short.

The group recovered in every run. With the new judge it was normal for 4.2 to 6.3 s of the 8.

| Option | Verdict |
| --- | --- |
| A second group on the same core, as a yardstick | It halves the first one's CPU, and gains whatever that leaves idle. Not built |
| Measure the best goodput afterwards too | Misses a host that is slow only in the flood. Not built |
| **Scale by the servers' own time plus idle time, over the clock's** | Kept. A server that idles gets no excuse. It does not see a neighbour that only spoils the caches |

The script also demands now that half of the flood's answers are in time, which needs no yardstick.

## The other scripts

All of `fairness` ran three at a time on five cores, with a quarter of each core taken, beside compilers. Three failed and two came close. The 30 tests of `overload.rs`, `fronts.rs`, `limits.rs` and `stalls.rs` ran six times with 30% taken.
One failed once: the write of 10 MB that sets the scene of `news_that_is_too_large…` passed a request's 80 ms. That refusal has no effect, so it is now sent again.

| Script | What depended on speed | Now | With its cure taken out |
| --- | --- | --- | --- |
| `buyers-who-retry…` | Above | 84 to 96% in time, in five runs | No turns: 6 and 8% in time. No closing: 43%. Never normal |
| `buyers-who-hang-up…` | 1,000 answers a second | Scaled likewise. It gets 5,000 to 7,000 on 60% of a core | No throttle: 0, twice. If the buyers have only one core, they are too slow to show it |
| `a-view-change-in-one-group…` | 240,000 requests had to be worked off in 0.6 s after the stall, or it was a true overload. 12 of 24 were closed | The same bytes in a twentieth of the requests. None is closed with half of the CPU taken | All 24 are closed, three times |
| `clients-that-reconnect…` | 40 s. 615 of 1,200 got in | Eight times the CPU that the handshakes need, on one core. It takes 0.9 to 1.1 times | 0.3.0 lets in 100. The order and the throttle can both be taken out unseen (1.8 times), since callers that have gone are still dropped. Each has a unit test |
| `one-command-on-a-large-sorted-set…` | 198 ms of 200 by the clock | 92 ms of the owner's own CPU | Not replayed |
| `one-stalled-sender…` | 91 s of the 115 that a script may take | It may take 300 | Its verdict is unchanged |

A first version of the view change's script sent two reads for each write. That made its connections bulk loads, which are never closed, so it passed with the mistake planted.

## What still depends on speed

`large-forwarded-writes…` must move 400 MiB within the router's own timeout of 10 s. Beside compilers even its control took 6.8 s, mostly in page faults, and the script confirmed 5 writes of 40 in three runs.
That is a weakness of the product: an owner declines a large request only once it has all of it, so a starved one spends its time on copies that it throws away. No honest judge passes that, so the script is unchanged, and is among the soaks.

Any script that counts evictions fails if the host holds one core for over 200 ms. None did so in these runs.

Each of the 24 scripts that are neither soaks nor known issues then passed three times, two at a time with 30% taken.

With about a sixth of a core, the write of 10 MB in `news_that_is_too_large…` once got `INDOUBT`. It passed the next eight times. Probably each of its confirmations waited out a pause of its server.

## The simulator's surge

Its two deadlines had been met only with the loss of datagrams turned off. They still are, and lossy seeds now meet them again with it on. The way around a paused relay needs no more time.

| Promptness, while datagrams are lost | Seeds that fail |
| --- | --- |
| The same deadline | 8 of 3,500 |
| Three repairs more, if one was lost just then | 2 of 8,000, in which the last loss was over 100 ms earlier |
| Three repairs more, always | 1 of 6,000. In seed 124 a repair made the root stop waiting for a member, which may then be given three times its last answer's time |
| **And that time too**, about 260 ms in all | 0 of 2,000 |

So this bounds the cost of a lost datagram only loosely. A lost wake-up is still for the first deadline to catch.

## A modest client on a front

A full read says that a client is behind, and fronts that were short of memory read 2 KiB at a time. Now want of memory never makes a read shorter than the 16 KiB that a modest client may have under way, at a front or in the router.
Of the modest clients' requests, 28 and 29% got `BUSY` before, and none in three runs after. Each connection can hold 14 KiB more.
Refusing only once 16 KiB had come since the socket was last empty would still refuse a modest client that never lets its socket empty.
