# Streams, and commands that wait

## The problem

A refill assumes a complete system of record, and nothing fed one: a subscriber to keyspace events missed 100 of 3,000 sales when its server died. BullMQ, RQ and Redisson's queues
failed on `XADD`, `BLMOVE` and `BZPOPMIN`.

## A stream is a collection of records

| Option | For | Against |
| --- | --- | --- |
| A type of its own, with trees for entries, groups, consumers and pending entries | No encoding of names. Fewer searches | About nine edits, each with its undoing, and new cases in snapshots, copies, sweeps and the count of memory. Not built |
| Entries packed in nodes, as in Redis | A fraction of the memory, and a trim drops whole nodes | Each `XADD` copies a node while a snapshot shares it, and each read scans one. Not built |
| **One ordered collection of records** (`data/stream.rs`) | One new edit, `PutRecord`. All that handles a collection in parts handles a stream | An entry counts 100 bytes beyond its own, and a pending entry is two records |

The head does not hold the last ID or the count of entries added. Both follow from the entries and from what the head says was *removed*, so `XADD` is one edit.

- **Backups** are restored by commands, and then compared edit by edit. Redis's commands cannot set a consumer's times, or make a deleted entry pending, and one `RESTORE` is limited to 12 MiB.
  So `XLOAD` takes records as they are. Each is checked by itself, and readers tolerate records that disagree.
- **Format 7** is checked where an edit is recorded, and refuses the whole request. So a script cannot sell a seat and then fail to stream the sale.
- **A full group could not be drained**, by the rule that a request which grows the data gets `OOM`: to deliver an entry adds a pending one. Redis exempts `XREADGROUP` without bound. Here deliveries may
  pass the limit by a sixteenth.
- **An empty `XREADGROUP` would be a synced write**, since Redis notes when a consumer was seen. It is noted once a second at most.
- **`~` trims exactly.** Trimming in hundreds would save edits, but keep up to 99 more entries of 2 MiB.
- The checkout's `hold` reserves room for the sale's entry, and creates the stream, since `buy` must work in a full cache.

## A blocked client waits at its own server

| Option | Why not |
| --- | --- |
| Waiters in the replicated state, served by the push itself, as in Redis | One write in place of two, and a fair order. But to wait and to hang up are then writes, a dead server's waiters take elements until they are cleared, and waiters must move with their pieces |
| Waiters held at the owner | A held request has no place in a batch, whose replies come in order. It must be found again after each change of owner |
| Only polling | Slow or costly |
| **Try, sleep until the feed says that the key changed, and try again** | Chosen. Each try is an ordinary request, which already happens once through changes of owner and moves |

Safety needs no new rule, so there is no new model. The feed only makes it quick, and a waiter also looks once a second.

- **That look must be a read.** The first design sent the command itself again. Then most waiters have a write under way when an owner freezes. One whose client hangs up is sent again to the next owner, and takes an element
  that was pushed later. An idle waiter could also get `INDOUBT`. So the *probe* is `EXISTS` or `XREAD`, which any member answers, and a try follows only a change or a probe that found something.
- **`$` must stay what it was.** The engine's answer to a try that finds nothing has the IDs that it reached, and the router puts them in.
- **Waking every waiter** costs 200 tries for one element with 200 waiters. Waking one, which wakes the next, takes a round for each element. So each that leaves wakes two: 3 tries for one element, and at most 101 for 50.
- The wait is not the router's *held* command, since such a connection is not read, and would never be seen to hang up. Nor does it keep a slot in the outbox, which would hold up RESP3's pushes.

**What is left:** a try that has been *sent* cannot be recalled. If its client hangs up before the reply, the element is lost, as in Redis, but here that window includes a failover. A client with over 1 MiB
pipelined behind a wait is not read further, so its hanging up is not seen.

Five mistakes were planted in the router, one at a time: no check for a hang-up, no withdrawal of an unsent try, no waking of the next, no probe once the feed has the key, and counting the wait against a deadline.
The last survived, and got a test of its own. The simulator has no blocked clients.

## Beside Redis

The random comparison has the new commands. With Redis 8.8, 100,000 replies and 2,150 events were the same at the first run that finished. Two runs before it crashed Redis: versions 8.8 to 8.10 write one length in a listpack,
16,383, differently from every other. `RESTORE` now reads both, and `DUMP` writes the usual one. Redis 7.0, which the tests use, differs from 8.8 in lags, in when it makes a consumer, in blocking commands in scripts and in some errors,
so those are compared only with 8.

`engine-costs streams SOCKET` gives the owner's time in the engine, with the encoding of its edits, beside Redis 8.8's own `commandstats`. These are medians of 50 rounds, in µs, among a million entries, without LTO.
Each is from one run on a machine with a load of over 100, so only the ratios mean anything. Among 1,000 entries they are much the same.

| | 1 entry | Redis | 1,000 entries | Redis |
| --- | --- | --- | --- | --- |
| `XADD`, and with `MAXLEN ~` | 3.4 and 5.4 | 1.2 and 1.6 | | |
| `XRANGE`, `XREVRANGE`, `XREAD` | 2.0 to 2.4 | 1.9 to 7.0 | 516 to 597 | 846 to 1,013 |
| `XREADGROUP` | 11.5 | 10.6 | 4,465 | 3,138 |
| `XACK` | 4.0 | 2.0 | 3,071, from 5,002 | 1,372 |
| `XPENDING`, a range | 2.6 | 1.8 | 463 | 751 |
| `XCLAIM`, `XAUTOCLAIM` | 9.5, 11.1 | 13.3, 14.2 | 8,263, 8,626 | 12,278, 11,853 |
| `XDEL` | 3.6 | 9.2 | 1,101 | 4,537 |
| `XTRIM` | 3.8 | 9.4 | 196, from 387 | 49 |
| `XLEN`, `XSETID` | 0.6, 1.7 | 0.1, 0.2 | | |
| `XINFO STREAM`, `GROUPS` | 4.0, 3.3 | 4.8, 1.1 | | |
| `XGROUP CREATE`, `DESTROY` | 2.8, 4.3 | 1.3, 1.2 | | |
| `BLPOP`, `BLMOVE`, `BZPOPMIN` | 1.7, 3.1, 5.0 | 1.2, 1.5, 2.9 | | |
| `BLMPOP` | 2.2 | 1.3 | 197, from 393 | 133 |
| `BZMPOP` | 5.2 | 3.1 | 2,956 | 1,900 |

The worst gap that grows with its input was a large trim, at 7.4 times. Removing a run from the tree a leaf at a time, as one step of the undo log, made that 4.0, and halved long pops of lists too. What remains is to
free each entry. Removing records by rank took a large `XACK` from 3.6 times to 2.2. `XSETID` is nine times Redis's, since it makes an edit where Redis sets a field, and nobody sends many.

**A waiter is served in two durable writes**, the push and its own pop. Through three servers on a busy disk, in a test build, the median was 27 to 30 ms, against 32 to 36 for a push and then a plain pop, and 16 to 19 for the push alone.
In a quieter minute it was 11 to 20 ms, against 0.3 in Redis with no disk and no replica. With 900 waiters it was 17 to 29 ms, and all 900 were served in 0.4 to 0.7 s. None of this has been measured on a quiet machine.
