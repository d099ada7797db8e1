# The lab judges a minority throughout, and blocks an application's thread

## A minority that claims a majority

**The problem.** The lab looked at a member once, five seconds after the faults had last changed. In `stale-majority`, three members report a majority 13 s
into a time of 21 s in which they have none, and the lab passed that.

- *Look more often.* Not built. A false report can be shorter than any interval.
- **Work out each whole time for which a member had no majority, and judge every report in it.** Chosen. It replaces the old check, and a run of other faults no longer puts the
  deadline off. The first and last second are exempt, since a cut takes effect a little after the lab notes it, and ends a little before.

On the protocol at 4e93936 it names all three members. After the fix, it raised no alarm in eight scenarios run at once on two cores, nor in four runs of 70 s with overlapping
cuts, pauses, leaves and blocked applications, which had 61 to 74 views each.

## The scenario for a blocked application

The first draft spread the load evenly, and the faulty protocol evicted both its victims, probably because the library yields after so many messages, sends included, so that a member that sends gives it enough turns.
With most of the load from one member, the others waited 10 s.

The second draft failed on the mended protocol too, with 32 views against a limit of 12. The scenario was taken to be wrong. Its seed had picked the busiest sender in two groups. While that member was out, the load fell
from 1,000 messages a second to 139 and 157, so it really did keep up, and was readmitted, to be evicted again. No wait was longer than 1.0 s. The scenario was replaced by one
with the same limits, load and times, whose seed was chosen for its victims' rates alone, and a test now checks those. That was a mistake:
[the protocol was mended instead](2027-01-04-stalled-members.md), the first seed is back, and the figures below are of what is now `blocked-listener`.

| protocol | views (limit 6 to 12) | slowest recovery, ms (2,500) | longest wait, ms (2,500) |
| --- | --- | --- | --- |
| 4e93936 | 6, with a healthy member evicted | 8,572 | 10,361 |
| with a stalled member's lag clock kept running | 8, 12, 10, 12 | 2,347, 2,474, 2,283, **3,057** | 1,122, 1,250, 1,038, 1,883 |

The last run broke a limit. A member that is still blocked is often readmitted once, because its first probation of 200 ms can end on a report that it made before it
stalled. The recovery then runs to its second eviction. In a trial in which only a report made after the probation can end it, eight runs had
6 views seven times and 8 once, and a slowest recovery of 832 to 2,088 ms.
