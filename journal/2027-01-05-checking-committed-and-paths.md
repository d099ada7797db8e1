# Checking committed sends and dead paths from outside

The product gained committed sends, lost the tree and the planner, and began to go around dead paths. [The outside check](../check/README.md) was brought into line from the documents alone.

## Judging time without a stopwatch

"No slow member delays a commit" and "a dead path evicts nobody" are about time, and the check must be sound on a busy machine.

- **Stragglers.** A limit in milliseconds would fail whenever the machine is busy. So one fleet has a timeout of 10 s. Anything that waits for its straggler waits until the fault is undone, and the judge only compares the two moments.
- **Evictions.** With the default of 200 ms, a starved server is evicted with no fault at all. Judging only the patient fleet would leave the default untested, and excusing every eviction would test nothing.
  So the driver reads the kernel's account of how long each thread waited to run, and that alone excuses a view change. At a load of 90 on 32 cores the longest wait in a bout was 78 to 150 ms, so the judge is blunt there, and sharp on a quiet machine.
- **Brief pauses.** Servers learn patience from each stall, so after a few faults a pause of 150 ms proves nothing. The `quiet` fleet restarts them first.

`SEND ... COMMITTED` has no later answer, but the audit wants an outcome for every send. Leaving those sends out of the histories would have left that command unjudged. The client follows each with a plain send instead,
and records the outcome that this implies.

## Tests that were replaced

| old | new | why |
| --- | --- | --- |
| `slow-links`: an end is dropped, or a view of ten or more goes around the link | Any view may go around it, by the same measure. `paths-evict-nobody` now forbids dropping an end that has direct paths to a majority | The old judge demanded of small views what is now promised not to happen |
| `slow_link` ended as the link healed | It watches for one more second | Returning to the direct path must cost no view either |
| `on-a-grid`: the oldest member had logged a grid | `over-rows`: most members had logged a turn to the rows in that view. The same kinds, numbers and share of faults, and also three of each kind of turn | There is no shared shape, and each sender chooses |
| `change_shape` | `change_route` | The same |
| Two `grid` fleets, each with two large groups of 1.5 MB a second, in 20 or 10 sends a second from each member | Four `heavy` fleets, with those same four groups at 5 to 6 MB a second, in 8 or 6 sends. The short forms keep their load | At 1.5 MB no sender found the traffic heavy, and 1 fault in 8 met the rows; now over nine in ten do. A logged turn does not name its group |
| `frozen_peers` cut for 200 ms before the pause | For 80 ms | The cut must be too short for an accusation. It is still two fifths of the default timeout |
| `in-order-once` let an unanswered send be skipped | Not if it was committed | Stricter |

A first count of faults over rows was too generous: every view begins over the hubs without a word in the log. An installed view now ends a turn.

## What it found

A member that is cut off from all the rest of its group is relayed by a server of the fleet that is not in the group (7f1ea06, seed 1264648915, fleet `small`). No client is told anything false.
But the audit expects a member that cannot reach a majority even through other members to report a minority, so `minority-detected` and `recovery` broke. The audit, its input and the bouts were left as they were.

`slow-links` broke four times, all under heavy traffic on a machine at a load of over 100 (d4ab98c, seed 1416764763; d4961cd, seeds 1673143755 and 1175766494). Each time the links were relayed within 0.75 s,
but sends were already slower than the limit before the fault. The judge used to be satisfied by an eviction, and now always measures time, so the heavy fleets need their cores. It was left as it is.
One of the four was in the short form on two cores, whose heavy fleet a first draft had raised from 1.3 to 3 MB a second. The short form demands no share of faults over rows, so it has its old load again.

The last of those runs also met [an old race](2027-01-04-checking-the-operator.md) again: a member that is being taken off the roster is answered `NOGROUP` just before it reads a view that still lists it.

An aimed run of `slow_link` in two heavy fleets (e73dc4a, seed 3828797045) broke 3 bouts of 24. They fell in the same 14 s in both fleets, while servers waited longest for CPU, so starvation is likely, but not proven.
