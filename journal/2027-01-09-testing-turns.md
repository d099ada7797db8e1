# Testing turns

A test of [the cache's overload control](2027-01-09-turns.md) at 1dd57078, by someone who did not write it. Real processes, on two or three cores of a busy machine.
Five faults showed. None loses a confirmed write, and one keeps an old value in a near cache. Their scripts are in `tests/bugs`, and [all are cured](#cures).

| Script | This build | `CONTROL=1` | 0.3.0 |
| --- | --- | --- | --- |
| `a-near-cache-that-is-being-closed-keeps-an-old-value` | Told nothing for 3.6 s, twice | 0.4 s | 0.4 s |
| `a-view-change-in-one-group-closes-connections` | 24 of 24 closed, twice | None | None |
| The same, with `CASE=disks` | 24 of 24, once | Not run | None |
| `a-pipeline-that-is-closed-for-overload-hangs` | 1, 3 and 2 of 4 hang | None | None |
| `a-stalled-group-holds-up-a-healthy-one` | 4.6 s, twice | 6 ms | 2 ms |
| `a-bulk-load-on-a-used-connection-is-closed` | Closed after 91 and 56 writes | Not closed | Not run |

## Causes

- **Closing is not quick.** `dismiss` sets `Stage::Finishing`, which drops invalidations and reads no input, and lasts until every reply is written.
  A stalled group makes that seconds, so the near cache is stale. A client that writes before it reads makes it endless.
- **A connection that has used two groups is in one shared line for good.** A stalled group fills it, so requests for a healthy group wait.
  And the healthy group's answers age the backlogs of the stalled one, so a stall passes for an overload. With several groups, most connections are in that line.
- **`edit_score` counts only answered commands**, so a load that follows a thousand reads is closed before it is recognised.

## What showed nothing

| Run | Result |
| --- | --- |
| [A mixed load](2027-01-09-testing-turns-chaos.patch) for 40 s, through server a with seed 1 and b with seed 2: 60 floods, patient clients, loaders and near caches, with 18 kills, stops and pauses in all | Each of 1,065 flooding connections ended cleanly, 1,018 of them with `BUSY`, and its counter matched its replies. No patient client or loader was closed or answered wrongly. Invalidations took at most 0.16 s. |
| 32 loaders, each with a first transaction of 5 MB | None closed. 7.6 s, against 6.0 on 0.3.0, in one run each. |
| `--max-clients 5`, plain and with TLS and tokens | The sixth is refused, a freed place is used again, and the operator gets in. |
| 4,000 open files, 5,000 clients and 3,000 silent callers | 2,505 admitted, 2,783 files open, and a restarted member rejoined. |
| A paused member with the default `evict_after_ms`, or one member's hung disk | The stall is too short (0.5 s for the disk) to close anybody. |
| A pause of 3 s, with the heavy connections on one group only | None closed, so the rule is right for one group. |

The first script for the hang had one export with values of 1 KB, and showed it in two runs of six. The export must be closed with more replies due than the sockets hold, so it now begins with large ones.

## Leads that were not tried

- With under an eighth of the places free, a closed connection lingers for only 100 ms. A client that is still writing is then reset, and may lose replies to writes that happened.
- `welcome` drops a late newcomer that has closed its side before it can say that it is the operator, or send `CLIENT DEADLINE 0`. A refill through `nc -N` would end with no error.
- Clients that time out on one stalled group turn on the listener's throttle for every group, for Sentinel and for the operator.
- A subscriber or a `REDIRECT` client that is being closed should have the near cache's fault too.
- Overload with TLS, with a deadline, or during an upgrade.

## Cures

By a third person, on two cores of a crowded machine. None was timed for its cost.

| Fault | Rule | Not taken |
| --- | --- | --- |
| The near cache | A closing connection gets invalidations until its last reply, and its `REDIRECT` target until it is gone. The client heard in 0.3 s. | Messages too. A subscriber is closed *because* of a gap, so it must get nothing after one. It loses nothing unnoticed, and its close is only as late as its replies. |
| The hang | A closing connection's input is thrown away while its output waits for the client. | Throwing it away from the dismissal on, which would read a flood at full speed for the whole of a stall. |
| The shared line, both faults | A connection stays in a group's line until that group has answered it, and then goes to that of its oldest request. Only a line's own group can age its backlogs. | The latest request's group, or always the oldest's: a flood that alternates two groups would slip out through the idle one's line. A count for each group of each connection, which costs a walk over them at every read. |
| The bulk load | A pipeline starts with a score of at least 0, as a new connection does. | A shorter memory, which would let a few lucky claims exempt a flood. |
| The linger (a lead, and real) | The 100 ms is only for clients that have hung up. Others have 5 s. | No limit while it writes. A client that never reads would lose its writes for ever, with no error. |
| The throttle (a lead, and real) | A hang-up does not count if the server is not late and the group has answered nobody since the request came. | |

The throttle was the worst. With 600 hang-ups a second on a stalled group, 300 clients of a healthy one took 75 s to connect. They now take 0.3 to 0.9 s.
My first try compared the group's last answer with the connection's last *read*. The end of the input is a read, so every hang-up looked like a stall, and `buyers-who-hang-up-and-dial-again-get-no-answers` fell to 66 answers a second.

**What is left.** Each group's line now tolerates its own sixteen backlogs and has its own room, so an overload that is spread evenly over many groups is seen later than it was in the shared line. That was not measured.
A load that follows a thousand reads in the *same* pipeline is still closed. A late server still drops a half-closed connection before it can know that it is the operator's, which the manual now says. That client gets no replies.
