# The full check, after the review's fixes

`check/run full` had not been run since orders, defaults and recovery changed. It was run once, at 273bfce with seed 619647531: fifteen fleets, 30 minutes, 8,607 faults.

**It failed. No answer was wrong and nothing was lost:** every judge of safety held, and so did the audit, over 29 million deliveries and 8 million requests.
The run had 18 cores, and saturated them. The machine's load was 220 to 270, and the four heavy fleets often took a second to make a send stable with no fault in force.

| what failed | cases | whose fault | what was done |
| --- | --- | --- | --- |
| The probe `keeps-the-new-roster` | 5 | [the driver's](#a-retired-servers-note-names-the-old-roster) | mended |
| The probe `mends`, which ended the fleet `heavy` after 14 minutes | 1 | [the driver's](#every-application-of-a-group-was-ended) | mended |
| `reloads-take-effect` | 1 of 713 | [the driver's](#one-round-of-questions-outlasted-the-half-second) | mended |
| "No process of `cache-joins` lived long" | | [the driver's](#a-fleet-that-spared-nobody) | mended |
| `slow-links` | 1 of 209 | [the machine's](#a-slow-link-in-a-starved-fleet) | nothing: the failure stands, and the judge is unchanged |
| `recovery`, in a later run of `heavy` alone | 1 | [the judge's](#a-cut-that-left-a-group-whole) | replaced |

The servers' logs showed one bug that no judge sees: [a cache server dialled itself](bugs/2027-01-05-n-server-dials-itself.md). It is fixed.

## A retired server's note names the old roster

`power_loss_after_reload` kills the old roster and the new one, restarts the new, and gave only a `force` that named nobody. With eight servers, two are on neither roster, and one of those may have a note from an earlier move that lists the old one.
An order must name whomever any note names, as the manual's row for `old_note` says, so `status` printed `force --gone`, and the driver waited 30 s for something else. All five cases name such a note. The short form has six servers, so it cannot meet this.

## Every application of a group was ended

`lose_client` aimed at the group of eleven, and ended the clients of both servers of the group of two. That left no state, so the group waited for the `force` that `status` printed, which is [a recorded cost of W7's fix](bugs/2027-01-05-w7-second-primary-without-an-order.md).
The driver counted only crashes of servers as a loss of state, and gave no order.

## One round of questions outlasted the half second

After `reload` succeeds, the driver asked every server for its view, in rounds, for half a second. Each question is a new TLS connection, and in this run a round took 560 ms at the median, so there was only one.
The first server that it asked was still without a member that had been dropped for lagging, from a group that the edit did not touch. By its log it had the whole view 66 ms after `reload` returned, but it was never asked again.

## A fleet that spared nobody

A full run demands a long-lived server in each fleet, to show a creep. The only bout of `cache-joins` restarted every server in turn, the spared ones too, so no full run could have held since that fleet was added.

## A slow link in a starved fleet

In `heavy`, three of s05's links were slowed to 800 ms. Both ends of each had relayed it within 0.7 s. The kernel showed starvation for the whole bout, with a saturated client, and waits of up to 194 ms for a CPU.
In the second *before* the fault, each member's slowest send already took 0.8 to 6.5 s. Three members were then dropped for lagging, and some of their sends never became stable. The judge never excuses such a send, and it was left so.

The evictions in the other fleets were read too, but for those in splits, storms, partial cuts and other bouts of several cuts. A bystander was dropped for lagging only during a flood or in the few seconds after one, and for silence only where a cut had left it no majority.

## A cut that left a group whole

A one-way cut had both servers of the group of two on the same side. They rightly stayed in their view, and `recovery` demanded a new one. It takes a long hold of a cut that picks both, so no earlier run had met it.

## Tests that changed

No limit, load or seed was changed.

| what | before | now | what holds it |
| --- | --- | --- | --- |
| `power_loss_after_reload` | Its `force` could name nobody | `status` must print a `force` that names exactly those of the old roster whom a retired server's note on disk lists. That is nobody if there is no such note. The view must still come within 5 s | The runs below, in which both cases arose |
| `may_need_force` | Gave no order for ended applications | Gives one only if the bout ended the application on every server of the roster | `test_losses.py` |
| `reloaded` | Asked everyone again until half a second had passed | Asks each server again until its view is whole, against the same deadline. The latest answer that can count is as late as before | |
| `join_beside_a_pause` | Restarted spared servers | Leaves them alone, as every other bout does. The short form spares none, so it is unchanged | The run below, in which two servers lived for 400 s |
| `recovery` | Failed a group that a cut did not divide | Demands that none of its members be in a minority 5 s later | A doctored record with three cases |

The first two give the operator a `force` where it had none, so they are looser by exactly the cases that the manual says take one.
