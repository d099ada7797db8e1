# Total order, as chunks of the sequencer's own stream

**The problem.** Through the sidecar nobody could settle a race: letting the first claim win sold 864 of 2,036 seats twice. The order must hold for a member that is about to be dropped, since that member has answered its buyers.
It must also hold wherever chunks are queued: the steady state, the rest of a cut, a returning member's trail, a log, and a founder's replay.

## The options

Only the last was built. The others were ruled out on paper.

| option | verdict |
| --- | --- |
| A Lamport time on each chunk | The order is a pure function of the chunks, but a delivery needs word from every sender. Idle members must write, and any stalled one holds everybody up |
| The order of waves | Waves are not stored, and any member may be a root, so there is no one sequence of them |
| A sequencer that sends each message again as its own | Simple, but every payload crosses the wire twice, and a sender's stages would be those of another's chunk |
| Orderings, followed on receipt | No extra round. But if the sequencer and a member are dropped together, that member has followed an ordering which the cut leaves out |
| An ordering as the head of the sequencer's next chunk | One chunk fewer in a wave, but the largest chunk grows, and with it every bound on memory |
| **Orderings as chunks of their own, followed once committed** | Built. The flush, feeds, files and flow control carry them unchanged |

An ordering comes after what it covers. So the next chunk is a function of a position and the streams, and no state of the order is saved or fed to anyone.
Total order implies safe delivery, which is also what makes a delivery final for the application.

## What was not obvious

- **A founder can order the same chunks differently.** A member that accepted a successor counts as a witness if that successor never ran. Its coordinator may still have delivered the cut, whose unordered rest goes by rank. A founder that holds more would put those extra chunks in between, and say that nothing was lost.
  So survivors now report the cut that they accepted, and the founder replays that first. It takes six members and three crashes, so a story plays it.
- **Orderings and the sequencer's own sends share one window.** Either would starve the other if it always went first, so they take turns. A leaving sequencer does not wait for its orderings, which never end.
- **One more byte in every view failed an unrelated story**, by shifting the simulator's draws. The default order is now not encoded at all.
- **The oracle demanded a delivery past any one paused member**, and 6 of the first 8,000 seeds paused the sequencer. For that one rank, and only under total order, it now demands the commit.
- Durable seed 46023062 found that an old disk could found an epoch beside two witnesses in memory. The fault was in the choice of a founder, which total order had not touched.

## What it costs

Simulated, 40 members, 16 MB a second, with no cost for CPU. Times to stable are the median and the most, in ms.

| a hop | on receipt | safe | total |
| --- | --- | --- | --- |
| 0.1 ms | 2.55, 3.10 | 1.45, 1.70 | 1.45, 1.70 |
| 0.2 ms | 2.50, 3.15 | 2.85, 3.40 | 2.85, 3.40 |
| 0.3 ms | 3.00, 3.80 | 4.25, 5.10 | 4.25, 5.10 |

So ordering adds nothing to safe delivery, which takes 3.5 rounds in place of 2.5. Its waves wait for no beat, which is quicker on short hops and costs more wake-ups.

Real servers on 32 quiet cores (the vCPUs waited 1.1 s in 110), with `hot-churn`'s load and eight view changes in 9 s (`bench/scenarios/view-changes.toml`, `--set fleet.groups.0.order=total`). One run each, in ms.

| | p50 | p99 | p99.9 | longest stall | cores |
| --- | --- | --- | --- | --- | --- |
| on receipt | 2.6 | 4.5 | 9.5 | 12.2 | 9.4 |
| safe | 3.1 | 5.2 | 9.1 | 11.2 | 9.2 |
| total | 3.2 | 5.2 | 9.7 | 11.5 | 9.3 |

A stalled sequencer holds up every delivery until it wakes or is evicted. To replace it inside a view would take a second consensus, which `owners` has for those who need it.

## How it was checked

The oracle catches six planted mistakes (`order-*.patch`). A sidecar built with two of them, the cut and the log by sender, broke the outside check's `total-order` in 5 of 183 cases and `replays-in-order` in 18,594 of 55,675, and no other judge.

One crowded run of the new fleets broke `resumed-views-lose-nothing`, and the judge was wrong. The power failed just after a view was installed, before any client had read it. A waiting send that was tied to the old view had been refused unheard, and the next, untied, had gone out.
The judge now allows just that gap: tied sends that nobody called committed, where a view's number was skipped.
