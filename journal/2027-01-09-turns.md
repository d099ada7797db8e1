# Turns: overload control that is on by default

## The problem

With default settings, buyers who retry once kept a group overloaded for ever. At five times its best goodput, 9 to 10% of that was answered in time over 8 s, nearly all of it in the first second, and nothing afterwards.
Buyers who hang up at a timeout got about 14 answers a second. 1,200 TLS clients with an RSA certificate never all got in. And each connection was a task of the runtime that also runs the group, so hundreds of busy ones got their server evicted.

These are four queues: the lane, the runtime, the handshakes and the kernel's. Each was first in, first out, and had no bound in time. Each got its own rule.

## 1. The router: turns

The design had three rules, tried as a patch: admit 2 MiB, serve the connection that fell behind last, and close one that has been behind for 0.9 s if more than 16 are. Reasoning about other workloads changed five things. None of these five was timed against the patch.

| The patch | Now | Why |
| --- | --- | --- |
| "Behind" is a read that filled its buffer. | A *backlog* is 64 KiB in the socket, or a socket that grows while its client gets no answers. The driver measures it at each tick. | 384 connections with 512 requests each are always behind, and are patient. Newest-first would starve some, and close them. |
| Newest first, always, with a tenth for the longest waiter. | In rotation until the line is proved overloaded. Then those with no backlog, and then the newest backlog. | Backlogs are closed so soon that none needs the tenth. |
| One budget. | One for each group: twelve of its lane's batches. | A stalled group would hold the whole budget. |
| Work ends when it is answered. | It ends when the driver has come for the reply. | Otherwise the queue moves into the runtime when sockets are what is slow. |
| Bulk loads take turns, and are not closed. | They take none. | So their rate cannot change. A storm of writes that all succeed therefore has only `deadline_ms`. |

A losing claim is a write by its name, so the owner now says how many requests of each run made an edit. That is one optional field of its direct answer. An older owner's writes all count as edits, which closes nobody.

Sixteen backlogs that are left over take seconds to drain, so a line stays overloaded until it has had none for a second.
Closing at 0.6 s gave a p99 of 1.2 to 1.3 s and kept 65 to 87%, since a backlog is seen up to 0.2 s late and its last requests still wait in the lane. It is now 0.3 s once the line is overloaded.

Refusing with `BUSY` costs 150 to 230 ns a request, and [could not keep goodput up](2027-01-08-overload.md). It stays for those who set a deadline, because it is the only help for a few shared connections.

## 2. The runtime: one task for all connections

`scheduler.rs` polls connections itself, for one slice, and then lets the runtime run the group. That alone cured H466 and H467: no view changed in any run, although a `PING` still waits 0.2 to 0.5 s for the other 900 clients. I had expected to need a share of time for tracking.

**A slice of 1 ms lost an eighth** with 1,920 TLS connections that do not pipeline: 26,400 to 30,700 a second against 31,000 to 34,800. I put that down to smaller rounds, and made it 4 ms.

## 3. Handshakes: newest first

| Version | Clients of 1,200 that got in |
| --- | --- |
| Accept a batch, serve it newest first, and count a connection as new until the server first writes | 141 in 40 s |
| Always the newest, with a tenth for the oldest | 139 in 8 s |
| New until the server has written more than 128 bytes | all, in 7 to 9 s, which is the time of their signatures |

I blamed the order, and then the runtime's polling. `strace` showed the cause: the server first asks this client for another hello. So the signature came later, in the ordinary queue, and for callers that had gone. The first version may have been good enough.

Newcomers first had a sixteenth of a late server. 16,000 patient clients then had a p99 of 4 s while they got in, so it is a fifth.

## 4. The kernel's queue: a throttle

5,000 buyers with 100 ms of patience, and three servers on one core. Newest first, and dropping those that had gone, gave 14 to 200 answers a second: accepting and closing cost 84 µs, and the buyers dialled as fast as that was done.
Nothing that a server *does* slows such a client. Ignoring its SYN does. So while clients are giving up, the listener's backlog is short and it accepts 500 a second. That gave 5,500 to 13,000 answers a second.

A backlog of 16 is a wait of 32 ms, and buyers with 20 ms of patience then got nothing in two runs of three. It is now 3.

## Figures

`viewsync-load` against the owner of three, each on a core of a quiet machine, with files in memory. Three runs of each build in turn, in thousands a second.
**The new build here had slices of 1 ms, closed at 0.6 s, and gave newcomers a sixteenth.** Those changed because of this table, which was not run again.

| | 0.3.0 | new |
| --- | --- | --- |
| Five times for 8 s, 64 connections: kept | 9, 9, 10%, never over | 76, 65, 87%, over in 1.4 to 1.8 s |
| The same on 2,000 | 2%, never over | 57, 52, 55%, over in 6.9 s once, and twice not in 8 s |
| 1,900 TLS clients reconnect at once: over in | 0.5 to 0.6 s | 0.4 to 0.5 s |
| 1 bulk load | 342, 357, 317 | 295, 325, 303 |
| 4 | 510, 461, 503 | 545, 509, 423 |
| 32 | 518, 482, 541 | 475, 521, 445 |
| 1,920 connections of depth 1, TLS | 34, 35, 31 | 31, 30, 26 |
| 384 of 16, TLS | 272, 275, 273 | 274, 278, 200 |
| 384 of 512 | 501, 503, 463 | 476, 470, 389 |
| 24 of 512 | 496, 532, 508 | 503, 490, 472 |

No bulk load got an error, and no view changed. The final build ran only on a crowded machine, with all three members on one core. Five times for 30 s kept 77%, changed no view, and was over in 3.2 s. For 6 s it kept 96%, and was over in 1.4 s.
**So the targets of 90% and 2 s are not met, and a cost of under 5% is not shown.** One run had the server a third idle under overload. A lead: backlogs begin together, so they are closed together, and the line may run dry while their clients dial. Closed connections are also read to their end.

## What is not cured

**A starved sale** (`starve.sh`: six servers and 16 busy loops on one core, and buyers who retry for a minute on eight connections to each) still leaves most buyers unanswered.
Answers took 2.7 s at first, with the whole queue inside the routers, so no socket had a backlog. Twenty seconds later the servers were nearly idle, their sockets empty, and the buyers' process was out of CPU. It had two cores of a crowded machine.
A slow line tolerates only four backlogs, which helps in the router's tests but not there. [Calling a slow line overloaded with no backlog at all](2027-01-09-turns-slow-lines.patch) closed some connections, and left 326,000 of 400,000 unanswered against 189,000 and 372,000 before. Try it again with more cores for the buyers.
