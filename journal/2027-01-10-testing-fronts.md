# Testing fronts, large flushes and checkpoints

The programs were those of a74b1d22, which still had prompt steps, on five cores of a busy machine. No confirmed write was lost, other than the jobs below.

## Found

**A front tells late of a waiter that has gone.** A worker in `BLPOP` hangs up, and then a job is pushed. With 140 idle clients, 5 and 11 of 400 jobs went to the worker, and with none, 0 and 1.
The end of input goes by way of the tray and the desk, while a push from one of the first 64 sockets goes straight to the router. A cure must ask the kernel before each try, since the `Line` is on another thread and has only the runtime's last readiness.
The script is `answers/a-front-tells-late-of-a-waiter-that-has-gone`.

**A front makes a modest client look behind.** Once the fronts hold `UNTAKEN_BYTES`, they read 2 KiB at a time. Each full read says `is_behind`, which `refuses_unread` takes to mean that the client is not modest.
The script is `fairness/a-front-makes-a-modest-client-look-behind`. Beside 1,500 clients with 60 KiB under way, those with 14 KB got `BUSY` for these shares, in two runs each:

| Deadline | On fronts | Not on fronts |
| --- | --- | --- |
| 10 ms | 61%, 38% | 0, 0 |
| 50 ms | 0, 22% | 0, 0 |
| 200 ms | 0, 0.6% | Not run |

Either read more than `MODEST_BYTES` at once, or refuse only once so much has come since `lag.arrived`.

## Held

| What | How much |
| --- | --- |
| On fronts, with and without TLS: near caches, redirected ones, slow subscribers, transactions that are cut short, and an on-sale | 29 kills, stops, pauses and cuts. 47,000 calls, 21,000 messages and 10,600 invalidations. All 8 stops exited with 0 |
| A close, a half close or `QUIT` straight after a pipeline, and bad input | 1,100 connections. A client that closes with a reply unread resets its socket and can lose commands, with or without fronts |
| Pipelines of up to 20 MB, and subscribers that read nothing | At an owner and another member |
| Clients that wait for their answers, with 60 or 63 KiB under way | Up to 1,500 at once, and none was closed |
| A user that is removed while it subscribes, waits or has a transaction open | 240 connections |
| 2,950 clients that log in at once, with 3,000 places and a busy router | 4 crowds, and none was displaced |
| A flood of dials at a full server with 2,048 descriptors | It used at most 1,103 |
| Views of 18 to 22 in three zones, with a second fault during the flush | 12 runs of the lab, 170 views and 4.5 million deliveries. A separate checker compared views, states, each view's messages, each sender's order and the outcomes of sends |
| Durable caches of 20 and 24 in three zones, with about half of the servers on 0.3.0 | 77 faults of up to six servers. No wrong answer or error in 17,000 calls, and each new view came within 2 s |
| All three servers end, aimed just after a checkpoint has changed names | 4 power cuts each on ext4 and XFS, and 12 kills with restarts on either release |

One run of the lab missed the five seconds of promise 5. Its emulator was 320 ms late at the median, so it shows nothing. In another a server took 13 s to rejoin, with the emulator 470 ms late at the 99th percentile.

## Leads

- A front can measure its socket and then read it before the desk looks, which then counts those bytes twice. No client was closed for it.
- A redirected invalidation counts a reply as written once TLS has taken it, which may be before a full socket has.
- Crowds of over 8,192, where strangers are displaced while the desk has yet to read their `AUTH`.
- The 80 ms for a dead machine needs a quiet machine to time. So does whether a paused process with a full socket passes for dead.
- The exchange of checkpoints on btrfs, on a full disk, and where the call fails.
