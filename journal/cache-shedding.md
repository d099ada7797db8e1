# The cache refuses stale commands, without parsing them

**Problem.** With all six servers on a core beside 16 busy loops, [the on-sale](cache-on-sale-runs.md) left 309,296 of 400,000 buyers unanswered (5db242c).

## Why

It was not a lack of capacity, and no server was being evicted over and over. We sampled each server's CPU time and its clients' sockets every two seconds.

- The servers had 26% of the core, and served 22,000 commands a second against the sale's 8,000.
- Waiting for the core earns the full [patience](patience.md), so a silent member stalls its group for 1.5 s or more. Replies are in order, so that stalls every connection,
  for longer than a buyer waits. After a few such faults the sockets held over a second's work.
- From then on each answer came after its buyer had asked again. Up to 83,000 commands a second arrived, and over 100 MB lay unread. The servers still served 22,000 a second, 45 s after the last
  fault, to nobody.

So patience is the trigger, and serving oldest first is what keeps the storm going.

## Options

- *Parse, queue and refuse.* [Failed twice](cache-on-sale-runs.md). A refusal must be far cheaper than an answer, and must keep up with every retry.
- **Skim** (f4b7512). Step over whole commands in the read buffer, allocating nothing, and queue one count for them all. A command's age is taken as the time since the socket was last
  found empty, so nothing is read ahead. It starts only once a connection has been served slowly for two seconds without catching up, which spares bulk loads and view changes.
- **mimalloc** (22597d8), which was [rejected before](cache-batches.md) since it is no cure alone. It still is none, but widens the margin. Claims a second on one core, in three pairs of runs on a noisy
  machine: 69,000, 33,000 and 46,000 at 5db242c; 72,000, 41,000 and 78,000 at 2e23656.
- *Less patience.* The most effective, but it gives up what patience bought on 100 machines. Measured below, and not part of this change.
- *Refusing while the session is stalled, too* (725bae0). No better, and removed.
- *Other windows and times.* None was clearly better.

Buyers never answered, in every run made, and where there were none, the slowest buyer's wait (they give up at 60 s). No run sold a seat twice or lost a sale. The machine was busy and its speed varied
two to one, so small differences mean nothing. Rows marked † had counters added to the harness.

| | 16 loops | `nice 10` | 24 loops | 32 loops |
| --- | --- | --- | --- | --- |
| 5db242c | **309,296** | 0 (8 s) | | |
| mimalloc alone † | **309,914** | | | |
| skimming alone, not yet yielding between buffers | 0 (58 s), **2,320** † | | | stopped by hand |
| the same, with 384 keys in flight and stale at 100 ms † | **65,506** | | | |
| with 80 keys, stale at 150 ms and overloaded at 1 s † | **8,797** | | | |
| with 48 keys † | **41** | | | |
| skimming and mimalloc, not yet yielding † | **4,580**, 0 (11 s) | | | |
| **as kept** (a5c9507; † at 24 loops) | 0 (51 s), 0 (53 s), 0 (40 s) | 0 (14 s), 0 (30 s), 0 (8 s) | **2,693**, **41,965**, **8,847** | **234,187** |
| the same cache on a later protocol (cb11c4b) | 0 (54 s), 0 (57 s) | 0 (20 s), 0 (5 s) | | |
| overloaded at 1 s † | | | **12,022** | |
| refusing while stalled † | | | **31,225**, **42,918** | |
| patience of at most twice `evict_after` † | 0 (6 s), 0 (12 s) | | | |
| the same, with mimalloc but no skimming † | 0 (9 s) | | | |
| no added patience † | 0 (4 s) | | | |

With 6 loops, and with the harness and 2 loops on the servers' core, every buyer was answered within 4 s (2e23656).

## What is still wrong

- **The margin at 16 loops is thin.** While faults follow each other, the stalls leave little time to serve. Once they stop, 7,000 to 17,000 buyers a second are answered, and
  the backlog clears. On a slower day that may come too late.
- **Beyond that the sale still fails.** At 24 loops (a fifth of the core) 3,000 to 13,000 a second are answered once the faults stop. At 32 (14%) the whole run averaged 1,600. Refusing is not free:
  each retry is a packet, and receiving them took 29% of the servers' time even at 16 loops.
- A refused buyer returns sooner than one who times out, and at 100,000 attempts a second the harness itself lags.
- A bulk load cannot be told from a storm if it is served as slowly, as it may be between distant sites. A storm on a connection that is served quickly is not noticed.
- In one run at cb11c4b, 48 attempts found their connection broken at a server that was not then being harmed. We do not know why.
- Shedding has not been run over TLS. Porcupine has seen no `BUSY`, since its clients are patient and a starved history provoked none.
