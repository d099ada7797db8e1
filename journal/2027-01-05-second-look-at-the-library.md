# A second look at the library

An independent reviewer looked for lost data and wrong answers in the library's runtime, the sidecar's seats and channels, and the cache's commands and snapshots. Three faults were found, and fixed. The first two lost stable sends that a survivor had held:

- [A new epoch stopped a survivor halfway through loading its snapshot.](bugs/2027-01-05-n-new-epoch-stops-a-load-halfway.md)
- [A disk that hung for ten seconds cost a group its only state.](bugs/2027-01-05-n-slow-disk-drops-the-only-state.md)
- [A client took a channel's empty snapshot for its group's state.](bugs/2027-01-05-n-client-takes-a-channels-snapshot.md)

The simulator's checks missed the first two. Its disk has no limit on a read, and no seed or storm had shown the first.

## What was read

At 4344f28, as it stood and not as a difference: the library's events, sends, receipts, snapshots, driver, spills and channels; `owners` but for its assignment, audit and watch; the sidecar but for its parser;
and the cache's commands, store, state, ledger, replica, queue and forwarding. The connections of `viewsync-resp` were not read.

## The library in real processes

Three to seven servers each ran a program on the library itself, on one thread or two, with budgets of 4, 8 and 64 MiB, either kind of delivery, and snapshots of up to 5 MB.
It cancelled `next`, `read_ahead`, `send`, `send_in`, `commit_resolved`, `write` and `leave` at random, acknowledged late, dropped writers and `Events`, and joined again in the same process.
Applications hung for up to 3 s at a chosen kind of event, while servers were paused and majorities were killed, often several times in a row. The driver is not in the repository.

It checked that members begin each view with the same state, that events come in a legal order, that no message comes twice or out of order, that no refused or cancelled send is in the final state,
and that a loss is never quiet. It also checked that **no process that stays up ever loses a committed send that it has applied.**

| runs | how many | failed |
| --- | --- | --- |
| random faults, on builds from 4344f28 on | 314 | 1, which is the first fault above |
| the same with cuts, after the fixes | 235 | 0 |
| aimed at the choice of a founder, after the fixes | 74 | 0 |
| aimed likewise, with two of [W4's](bugs/2027-01-05-w4-founder-overwrites-a-survivor.md#the-founders-rank-in-real-processes) mendings taken out | 20 | 4 |

The first three rows had 26,012 views, 4,609 new epochs, 20,476 snapshots, 22,076 kills and 3.2 million stable sends. About 25 more runs ended because the driver restarted a server before its port was free.
Another 22 with the mendings out showed nothing, and the faults were then aimed better. No run had any delay on its paths.

## The cache against an exact model

One client, through a server outside the group, kept a model of every key and of the bytes that they count for. Half of the keys were written once and then only read. The state was about 22 MiB, and near its limit, with a budget of 8 MiB.
Every reply to `SET`, `SETNX`, `INCRBY`, `EXPIRE`, `TTL`, and `DEL`, `MGET` and `EXISTS` of several keys was compared with the model, and so were every member's `keys` and `bytes` at the end.
**Each `OOM` had to be deserved to the byte,** and so had each write that was let in. During an edit either limit was allowed.

37 runs had 933,798 checks and 2,087 `OOM`s, through 113 moves, 144 edits without a move, 177 restarts and pauses, and 84 lost majorities. Most moves and edits drew `answer_at` and `max_memory_mib` afresh. Majorities were lost only at `stable`.
No answer was wrong. Three runs ended with a key or two more than the model, because the driver had left its last doubt unresolved while the group was halted. It was mended, and 23 more passed.

## What was not tried

Keys that expire during a run, several writers at the limit, overload, TLS, and groups of over seven. The sidecar's client port and the library's channels were only read.
