# Testing large durable groups, fronts and the rule for dead machines

No bug was found in the programs of 49ef1ac0. The four cores were shared with other tests, so the times below rule out only long waits.

## What was tried

| test | amount | result |
| --- | --- | --- |
| [Durable sidecars](../tests/bugs/durability/a-large-durable-group-under-faults), 10 to 13, with busy and quiet senders, in each kind of delivery and order. Crashes, stops, pauses, cuts, lost packets and slow disks | 6 runs, 204 views, 60,000 stable sends | No wrong answer |
| The same with one-way cuts, and freezes of 50 ms to 1 s just after a restart, when the rule for dead machines is on | 3 runs, 89 views, 61,000 stable sends | No wrong answer. Servers noted 591 returns of a machine that had seemed dead |
| The same, not durable | 2 runs, 25 views | No wrong answer |
| Twelve members with `evict_after_ms = 10000`: durable, durable with safe delivery, and plain. Bursts that end in silence | 150 bursts | Every send was stable within 115 ms |
| The same, with each member paused in turn for a second | 36 pauses | Commits waited at most 275 ms for one of the first two in rank, and 150 ms for another |
| The durable ones, with 1 to 5 disks whose syncs take 700 ms | 10 times | Stable within 226 ms |
| Twelve members: pauses of 120 ms, and cuts of 0.13 to 0.43 s | 12 and 30 | No view changed. The rule for dead machines was mostly off, since the machines were slow |
| [900 or 4,000 clients on fronts](../tests/bugs/answers/a-crowd-on-fronts-under-faults), in a durable group of ten with faults | 4 runs, 1.2 million replies, 45,000 seats | No wrong, missing or error reply |
| `power-cuts-under-load-lose-a-sale` with values of 30 to 250 KB, so that the ring is drained in slices | 15 cuts of three disks | Nothing lost of 486 writes |

The first script checks that no send is called stable before every survivor's application has acknowledged it.
It raised two false alarms, and was mended for both. Two senders could choose the same name. And a send that was committed in the last view, as that began, was sought only in the state from before it. That run's record was not kept, so its time is the only evidence.

## Leads left

- The rule for dead machines on quiet cores. One late pong turns it off for that peer, so its bound of one needless eviction in ten minutes was hardly tested.
- Power cuts that tear the disks of a large group. Here its servers were only killed, so "a stable send is on a majority of the disks" was not tested against unsynced writes.
- Fronts with TLS, and with over 8,000 clients, where reads of at least 16 KiB add most to memory. Nothing showed whether a front napped.
- Senders with over 384 KiB on its way, which become their own roots, and waves over long or thin paths.
