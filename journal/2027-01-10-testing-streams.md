# Testing streams, waiters, eviction and the Java library

Real processes on three cores of a busy machine. The programs were debug builds of d197e49e and, for moves and for a repeat of each find, release builds of a74b1d22.

## Found

| Script in `tests/bugs` | What happens | Cause |
| --- | --- | --- |
| `answers/a-waiter-that-has-hung-up-takes-a-job` | 200 workers sleep in `BLPOP`, and hang up while their server is briefly paused. Of the jobs that are pushed *afterwards*, 1 to 72 are lost, in 22 of 24 rounds. The control lost none in 24. An earlier form of the script lost one with a single worker, and one with no pause. | `wait` and `withdraw_try` go by the connection's stage, which changes only when its task has read the end of its input. The feed's cue can come first. |
| `answers/a-waiting-consumer-sleeps-through-a-rewind` | With no fault, `XREADGROUP BLOCK 0` waits on while its group has a lag, if `XGROUP SETID` came just after the wait began: up to 3 of 400, and none in some runs. | The change comes before the feed has the key. The probe is an `XREAD` after the old last ID, which sees neither a rewind nor a missing group. |
| The same, with `CASE=flush` | `FLUSHALL` never ends that wait, although `DEL` does. | `Event::Flushed` wakes no waiter, and the probe is as blind. |
| `managed/a-group-for-a-tag-takes-the-settings-of-sessions` | `create gala --tag gala` is refused if a group that evicts has a name before that of the seats' group. | The new group seems to take the settings of the first source, and is then weaker than the second. |

## Held

| What | How much |
| --- | --- |
| `BLPOP`, `BLMOVE`, `XREADGROUP`, `XREAD` and evictions through three members and a fourth server, with kills, stops, pauses and cuts, at both `answer_at`s | 72 faults and about 23,000 confirmed elements, with 51 moves in two of the five runs. None was given twice, every reader of the stream saw all of it, and members evicted alike. One popped element was lost, in a run where ten pops were in doubt or cut off. |
| A write's own key is not evicted | 16 kinds of write |
| Events, invalidations and counts for evictions | 1,025 keys, all told. A transaction that cannot fit evicts nothing. |
| Random stream commands with extreme numbers, and `XLOAD` | 30,000 commands, with no panic. Members agreed, also after a crash and a stop. |
| The Java map in a durable group, by TCP and Unix sockets | 6,621 answers through 42 faults of sidecars and programs. No key had two winners, no refused claim won, and no sampled key was lost. |

## Leads

- `docs/cache-clients.md` says that a client that hangs up takes nothing, and lacks the two exceptions in [the design](2027-01-10-streams.md). Both lost an element here: a first try that was sent to a paused owner or across a cut, and 1 MiB pipelined behind the wait.
- A wait of under a second at a server that has just been cut off ends with nil and not `CLUSTERDOWN`, although an element was confirmed over 0.5 s before. That was seen five times, and is linearizable.
- A group that evicts is always full, so `merge` into it is always refused for want of room.
- `create --tag` can move evictable sessions into a group that refuses, where they would take the seats' room.
- Not tried: `ledger.py` under faults, backups of streams, a lowered limit, steps in time beside `XAUTOCLAIM`, waiters on the cluster port, and Java's quick return and TLS.

## The cure for a waiter that has hung up

Before each later try, the router has its driver ask the kernel about the socket, and tries only once that has answered. The runtime's own word is not enough, since after a pause it may not have looked yet.
My first version shared its flag with the measures of turns, whose tick clears it. The unit tests passed, and two of three real waiters slept for ever. The other two finds are known issues.
