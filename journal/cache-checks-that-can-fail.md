# Making Porcupine notice a missing barrier

**Problem.** A linearizability check proves little unless it fails when the recipe is broken. Two patches in
`crates/viewsync-onsale/sabotage/` break it, in a scratch copy: one skips the barrier, one drops the view tie.

**What went wrong.** We expected pauses and cuts to expose a missing barrier at once. They did not: with the harness of
99f45a5, 260,739 answered operations through 16 faults were linearizable *without* it. The logs showed why for cuts:
a member that is cut off calls itself a minority about 100 ms before the others evict it, so timing was acting as a
lease. A paused member has the news of its eviction waiting in its socket, and presumably reads that first. We also
suspected that reads were not reaching a stalled server at all, being stuck behind writes in only eight pipelines.

**Fix (1520110).** One more fault, in addition to the others: a server is paused, and is cut off from its peers until
300 ms after it wakes. It then has clients waiting and no way to know that it was replaced, so only the barrier stands
between them and the past. Histories also use 64 connections to each server. The two were changed together.

| at 1520110, 18 faults | operations answered | keys not linearizable, of 4,000 |
| --- | --- | --- |
| no barrier | 307,990 | 48 |
| no view tie | 313,309 | 1,238 |

**Batches hid both.** At e61fafa neither the check nor the patches had changed, yet the missing barrier went unnoticed: reads travelled
with any write of their connection, and a stable write confirms them. They now do so only for the same key. Then the missing tie went unnoticed,
probably because a needless 1 ms sleep let a late update arrive before its fate was asked. With both changed (9594922), 85 keys and 5 were not
linearizable, and at f0c0517, 41 and 6. The margin for the tie is thin.

**Other choices.**

- Load starts on a schedule. With a fixed number of buyers, all of them soon wait on the paused server, and the load
  disappears just when it matters.
- Cuts separate a server from its peers and never from its clients, which is the case that tempts it to lie.
- An operation that got any error but `INDOUBT` is left out of the history, so the check also tests the promise that
  such a command had no effect.
- Redis Cluster, in the same harness, is the proof that the on-sale's own check can fail.
