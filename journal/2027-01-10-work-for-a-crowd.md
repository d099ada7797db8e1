# Work for a crowd

## The problem

Five bugs of 0.4.0 had one shape: a server did something for thousands of clients in one turn, and was silent meanwhile. They were
[a stale near cache](2027-01-10-a-near-cache-stays-stale-behind-other-clients-messages.md), [closed subscribers](2027-01-10-a-few-hundred-messages-close-every-subscriber.md),
[frozen waiters](2027-01-10-a-burst-of-jobs-freezes-the-waiters-servers.md), [an evicted sidecar](2027-01-10-readers-of-a-channel-evict-their-sidecar.md), and
[one that the benchmark below found](2027-01-10-near-caches-that-read-from-many-groups-freeze-their-server.md).

The router already rationed work, by counting steps of 8 ns. But a count is a guess. Where it was too low, a slice took longer than it was charged, so the next poll found the whole allowance renewed. Several walks were not counted at all.

## The rule

A *slice* (`work.rs`) is charged twice the time that it really took, or its steps if that is more, and may run until 20 ms is owed. So one kind of work gets 10 ms at once, and half of the time after that. Changes, messages, cues, retries of blocked commands, the upkeep of tracked reads, and the closing of deaf clients each have such a share.
The driver lends the router a stopwatch. The simulator lends none, so its runs stay exact.

| Other option | Why not |
| --- | --- |
| Higher charges for steps | Right on one machine only, and wrong on a starved one. |
| The thread's CPU time | A system call for each step. By the wall clock a pause looks like work, so a slice is charged for 100 ms at most. |
| One share for all kinds | A flood of one would hold up the rest, which was the first bug. |
| A feed that waits for its messages, as before | Its invalidations wait too. A separate feed for them would double the questions, and let a message overtake an invalidation. |
| Each message to all its subscribers in turn | A slice would wake thousands of sockets for one message each. Rounds of up to 256 give each subscriber one write. |

Only the chosen design was built. Losses of many groups are now told together, and messages that wait are kept encoded, so that their 32 MiB is real memory.

**What went wrong.** I let messages wait for as long as too much was unread and anyone was reading, which [let slow readers hold up everybody](2027-01-10-slow-readers-hold-up-every-subscribers-messages.md). I also caused [a panic](2027-01-10-a-removed-groups-waiting-news-crashes-its-follower.md). A tester found both.

## At each limit

`bench/client-limits`, one run on four cores of a busy machine, without link-time optimization. The clients' own Python shares those cores, and takes most of the seconds. CPU is the busiest server's, and includes one idle second.

| job | of the limit | seconds | CPU seconds | MiB more | longest PING, ms | evictions |
| --- | --- | --- | --- | --- | --- | --- |
| clients | 0.1 | 0.13 | 0.17 | 9 | 8 | 0 |
| clients | 1 | 1.44 | 1.39 | 79 | 15 | 0 |
| transaction | 0.1 | 0.05 | 0.04 | 4 | 3 | 0 |
| transaction | 1 | 0.59 | 0.15 | 30 | 27 | 0 |
| large_write | 0.1 | 0.04 | 0.05 | 9 | 3 | 0 |
| large_write | 1 | 0.24 | 0.21 | 87 | 22 | 0 |
| unanswered | 0.1 | 0.10 | 0.11 | 33 | 6 | 0 |
| unanswered | 1 | 0.50 | 0.64 | 90 | 76 | 0 |
| unread | 0.1 | 1.05 | 0.08 | 18 | 4 | 0 |
| unread | 1 | 1.25 | 0.27 | 75 | 4 | 0 |
| scripts | 0.1 | 0.21 | 0.18 | 20 | 7 | 0 |
| scripts | 1 | 1.86 | 1.38 | 78 | 4 | 0 |
| waiters | 0.1 | 0.22 | 0.21 | 14 | 4 | 0 |
| waiters | 1 | 1.68 | 1.71 | 99 | 72 | 0 |
| awaited_keys | 0.1 | 0.09 | 0.09 | 14 | 5 | 0 |
| awaited_keys | 1 | 0.40 | 0.44 | 134 | 45 | 0 |
| subscribers | 0.1 | 0.27 | 0.27 | 17 | 18 | 0 |
| subscribers | 1 | 3.02 | 2.62 | 88 | 23 | 0 |
| channels | 0.1 | 0.19 | 0.11 | 10 | 22 | 0 |
| channels | 1 | 1.80 | 0.88 | 87 | 139 | 0 |
| patterns | 0.1 | 0.29 | 0.14 | 10 | 25 | 0 |
| patterns | 1 | 2.14 | 1.01 | 89 | 103 | 0 |
| matching | 0.1 | 0.12 | 0.09 | 10 | 23 | 0 |
| matching | 1 | 1.11 | 0.70 | 79 | 145 | 0 |
| broadcast | 0.1 | 0.05 | 0.03 | 2 | 6 | 0 |
| broadcast | 1 | 0.49 | 0.17 | 10 | 89 | 0 |
| tracked_keys | 0.1 | 0.24 | 0.10 | 12 | 4 | 0 |
| tracked_keys | 1 | 2.14 | 0.90 | 115 | 225 | 0 |
| one_near_cache | 0.1 | 0.07 | 0.08 | 10 | 24 | 0 |
| one_near_cache | 1 | 0.59 | 0.53 | 119 | 207 | 0 |
| patterns_of_many_groups | 0.1 | 0.05 | 0.08 | 9 | 5 | 0 |
| patterns_of_many_groups | 1 | 0.34 | 0.35 | 54 | 43 | 0 |
| near_caches_of_many_groups | 0.1 | 0.41 | 0.48 | 20 | 329 | 0 |
| near_caches_of_many_groups | 1 | 3.83 | 4.13 | 138 | 3387 | 0 |
| subscribers_of_many_groups | 0.1 | 0.24 | 0.31 | 17 | 63 | 0 |
| subscribers_of_many_groups | 1 | 2.32 | 2.21 | 138 | 523 | 0 |
| sidecar_clients | 0.1 | 1.77 | 0.43 | 10 | 52 | 0 |
| sidecar_clients | 1 | 14.77 | 2.92 | 104 | 299 | 0 |

No view changed. From a tenth to the limit, CPU grew at most 10 times and memory at most 12. A `PING` waits for one turn of every busy connection, so its wait grows with the job. The server is not silent meanwhile: in seven of the heavier jobs, timed from inside, no poll took over 42 ms. One `MGET` of 200,000 tracked keys took 159 ms.

Writing a message's lengths without `write!` took the `subscribers` job from 4.8 s of CPU to between 2.6 and 3.6.

## What it costs

The same commit without and with these changes, in turn, on a busy machine. Each of three members had one core, with TLS.

| | Without | With |
| --- | --- | --- |
| Hot event, 3,000 × 1: µs of all servers' CPU for a request | 41.2, 39.2, 36.2, 33.3 | 44.4, 48.4, 34.4, 33.7 |
| The same, 384 × 16 | 6.2, 6.3, 6.7, 6.0 | 5.7, 6.2, 5.4, 5.0 |
| Sidecar, one sender: thousands a second | 6.1, 4.5, 6.7 | 6.3, 4.9, 6.8 |
| 50 senders | 91, 56, 76 | 86, 81, 89 |
| 8 senders × 64 | 547, 451, 540 | 523, 542, 477 |

Six more pairs of the first row gave 33.6, 29.3, 32.9, 38.0, 30.7 and 38.4 without, and 36.8, 33.9, 30.8, 33.6, 38.8 and 39.5 with. Over all ten the median rose by 2% and the mean by 6%, and runs of one build differ by over 40%. So these runs cannot settle whether it is under 5%. In two profiles of each, the changed functions and the clock took 4.0% of the servers' CPU before, and 4.8 to 5.1% after. That suggests a cost of about 1%.

## Left

- Messages leave in one order for the whole server. A quiet channel's wait behind a busy one's, for as long as 32 MiB of those take.
- An invalidation behind one large piece of news on a thin link gets no null invalidation until that has arrived, or for 3 s.
- A change of subscriptions still sends an owner all of them. With 100,000 that takes about 35 ms, for up to half of the time.
- Every connection is looked at in each tick of 100 ms.
- 15,000 clients is what 20,000 open files allow the benchmark. More were not tried.
