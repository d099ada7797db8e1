# Three times the ceiling, and the cache's figures at the release

Times are in ms, as p50/p99. "Wait" is how many CPU-seconds the 32-core machine's vCPUs waited for their host. Overloads have a deadline of 200 ms, and their buyers ask once more after a second.

## A second thread for refusals, which lost

A group of three whose buyers all ask the owner had answered 343,000 of a ceiling of 550,000, over 5 s. It gets worse with time, since the retries bring the attempts to about 3,100,000 a second.
A profile on three cores put reading and refusing at 40% of the owner's thread, or about 230 ns each, with no function above 9%. So at that rate refusing takes 70% of the thread, and nine tenths of the ceiling would need 35 ns, which TLS and the kernel's copy alone exceed.

So I [moved a connection to a second thread](2027-01-08-overload-second-thread.patch) once it was being refused, and let go of the router's lock while the replicas work. With no deadline that thread never starts.
These are single runs on 32 cores, without link-time optimisation.

| | second thread | offered | answered in time | at 80,000 before | and 2 s after | wait |
| --- | --- | --- | --- | --- | --- | --- |
| three servers, buyers ask the owner | no | 1,650,000 for 10 s | 123,000 | 2.0/4.6 | 3.7/74 | 0.6 |
| | yes | the same for 30 s | **101,000** | 2.1/3.8 | 3.9/23 | 1.0 |
| buyers ask any member | yes | the same for 30 s | 521,000 | 2.8/5.5 | 4.9/7.6 | the same |
| 600 servers, buyers ask the owner | no | 1,350,000 for 20 s | 774,000 | 25/73 | 32/144 | 7.0 |
| | yes | 600,000 for 30 s | 479,000 | 20/47 | 22/127 | 11.4 |

It doubled the refusals that came in time, to 1,300,000 a second, and that is worth nothing. Unless a pipelined connection is drained as fast as it is filled, its queue grows in the client until every answer is late.
The three servers used only 1.3 cores, so the two threads probably took turns at the lock: parsing holds it, and each handover is a wake-up. Parsing would have to leave the router, which was too much for the last day.

What misled me:

- On three shared cores it seemed to take 174,000 to 380,000. Later the *old* build gave 228,000 and then 650,000 there, so that was the machine.
- The first version hung, and wasted half of a turn on the quiet machine. A connection kept the waker of its first task. An existing test caught that, but I had not waited for it.

Serving two connections in full and not reading the others would meet the target's figure. It was not built, since the others' buyers would wait beyond the deadline with no answer.

## Work for clients that have gone

With no deadline, retries kept the busiest event overloaded [after a power cut](2027-01-08-the-peak-on-100-machines.md). Could the work of closed connections be dropped?

It is already. The first reply draws a reset, the next write fails, and the backlog goes with the connection. Of 100,000 `INCR`s that were sent to a paused owner before a close, 6,745 to 14,230 ran, in three tries.
It cannot be sooner, since a close looks like the half-close of a client that wants its replies.

Nor would it help. Those buyers, like any client that multiplexes, time a request out and keep the connection. Nothing tells the server that nobody waits, except a deadline.

## A group's ceiling

Under the stores' yardstick the owner's profile is flat: 27% kernel, 19% in the tree, and nothing else above 4%. So I tried [the constants](2027-01-08-overload-knobs.patch), each by itself, for 3 s at 400,000 a second (wait 0.1).

| | p99 in three runs |
| --- | --- |
| as it is, first and last in each series | 25, 19, 17 and 19, 18, 20 |
| 2 rounds under way, not 4 | 17, 30, 22 |
| 8 rounds | 17, 23, 17 |
| an owner's turn of 0.2 ms, not 1 | 21, 26, 22 |
| of 4 ms | 17, 24, 21 |
| rounds full at 32 KiB, not 128 | 28, 25, 19 |
| 1 small batch under way for each server, not 2 | 17, 24, 17 |
| 4 small batches | 26, 15, 17 |

None is outside the noise. **Huge pages lost too** (`MIMALLOC_ALLOW_THP=1`, one run each): 8.0/21 became 6.1/55 at 350,000, 3.3/12 became 2.9/17 at 200,000 claims, and the on-sale's three servers filled at the same rate.

## The on-sale on 600 servers

c3368db7, a full release build. Cells are three runs, none discarded, whose waits were 13, 6 and 59, each over these three workloads and one of the lab's. All nine passed, with 60 to 62 view changes each.

| buyers, rate | phase | p50 | p99 | p99.9 | cores |
| --- | --- | --- | --- | --- | --- |
| owner 80,000 | steady | 16.4 / 13.8 / 13.4 | 83.1 / 34.5 / 34.3 | 166.2 / 51.4 / 57.4 | 28.60 / 29.77 / 29.41 |
| | faults | 17.0 / 13.9 / 16.3 | 150.0 / 54.7 / 62.4 | 336.8 / 267.1 / 298.4 | 28.58 / 29.61 / 28.71 |
| | edit | 18.1 / 15.2 / 19.4 | 141.6 / 47.8 / 58.0 | 211.4 / 79.3 / 119.1 | 28.21 / 29.40 / 27.56 |
| event 40,000 | steady | 21.1 / 22.5 / 30.3 | 54.9 / 58.9 / 72.2 | 84.5 / 78.8 / 89.3 | 29.53 / 29.84 / 27.95 |
| | faults | 21.0 / 24.1 / 33.3 | 72.5 / 78.9 / 101.4 | 309.0 / 329.1 / 340.5 | 29.35 / 29.61 / 27.96 |
| | edit | 24.0 / 27.1 / 35.4 | 98.9 / 103.5 / 118.5 | 141.6 / 167.5 / 209.7 | 29.29 / 29.30 / 28.21 |
| any 10,000 | steady | 6.0 / 5.9 / 6.8 | 21.7 / 20.2 / 23.7 | 26.3 / 25.0 / 30.8 | 23.88 / 24.36 / 23.84 |
| | faults | 6.2 / 6.1 / 6.5 | 120.5 / 115.4 / 121.4 | 320.6 / 314.7 / 322.1 | 25.16 / 25.09 / 24.82 |
| | edit | 8.1 / 7.1 / 7.6 | 48.3 / 36.0 / 41.1 | 81.7 / 62.1 / 75.5 | 25.02 / 24.66 / 24.60 |

## The final runs

The owner's row and the last three searches are from 1b4d7f46. The rest are from shortly before, with the waves of 95d51ee1. No run was discarded. Every on-sale passed, with 60 to 62 view changes.

| buyers, rate | waits | steady p50 | steady p99 | p99 with faults | p99 in the edit |
| --- | --- | --- | --- | --- | --- |
| owner 80,000 | 2.6, 9.8, 2.7 | 12.8, 15.6, 13.4 | 31.1, 35.4, 31.8 | 63.0, 53.1, 53.5 | 66.7, 57.3, 48.6 |
| event 40,000 | 78, 13, 9.5 | 37.3, 23.6, 27.5 | **126.3**, 60.3, 67.1 | 199.7, 80.8, 92.8 | 195.5, 109.3, 122.7 |
| any 10,000 | the same | 7.0, 6.5, 6.7 | 24.1, 23.3, 23.5 | 120.7, 117.9, 120.9 | 58.3, 49.9, 44.6 |

[Six more runs of the owner's row](2027-01-08-the-releases-speed.md#keeping-a-shared-root-under-load) had a busier host.

**The stores' judge held in 18 of its 19 runs** (wait 1.2). None sold a seat twice, lost a sale or read a stale value.

| run | 3 members | 5 members | limit |
| --- | --- | --- | --- |
| the owner is killed: p99 | 2.4 | 3.7 | 10 |
| the owner, and another member, is frozen: slowest | 231, 231 | 234, 235 | 250 |
| a member keeps pausing: slowest | 130 | 133 | 150 |
| at committed, the owner, and another, is frozen: p99 | 2.5, 2.2 | 4.9, 3.0 | 20 |
| at committed, the owner, and another, keeps pausing: p99 | 2.1, 2.1 | 4.2, 4.8 | 20 |
| 200,000 claims a second: p99 | 12.6 | | 20 |
| 350,000 requests a second: p99 | **40.3** | | 20 |
| a restart with a million seats: p99, p99.9 | | 3.6, 7.2 | 10, 30 |

Then came searches for the highest rate with a p99 under 20, in runs of 3 s. Cells are thousands a second, and the p99. The waits were 0.2 and 0.5. Redis was not installed for the first three.

| viewsync | Redis with `WAIT`, in turn |
| --- | --- |
| 350: 15. 466: 25. 404: 25. **376**: 15 | |
| 350: 19.5. 466: 25. **404**: 16. 434: 24 | |
| 350: 13. 466: 16. 622: 75. **538**: 19.9 | |
| 350: 13. 466: 40. **404**: 18. 434: 28 | 240: 12. 320: 104. 277: 6.0. **297**: 5.2 |
| 350: 11. **466**: 19.7. 622: 76. 538: 61 | 240: 8.8. **320**: 19. 426: 151. 369: 93 |
| 350: 12. 466: 77. **404**: 18. 434: 32 | 240: 4.4. 320: 51. 277: 6.5. **297**: 6.2 |

So the ceiling is 1.4 times Redis's, where the aim was twice. All six runs of 3 s at 350,000 met the limit that the judge's one run of 4 s missed. I did not find out whether that was chance or the extra second.

The four cases on clients at size passed. `bench/quick-return`, with 1,239 MiB in values of 1 KiB, took 67, 61 and 61 ms.
