# Leaving a paused root

`hiccups` had a p99.9 to committed of 18 to 24 ms, against 12 to 13 in 0.3.0 ([the figures](2027-01-10-where-the-time-goes.md)). Eight pauses of the root decide it: a stall of *x* ms in each gives about *x* − 5.

I traced 18 pauses of the root on 40 real processes, with every wave and every sender's move logged. In calm pauses the first sender left after 6.4 ms, as in 0.3.0. The time went after that, in four ways.

| cause | seen | cure |
| --- | --- | --- |
| **A stale round.** A sender's wait rested on its own estimate of a round, which is made as the view begins, when pongs are slow, and never again unless it becomes a root | First turns after 13 to 37 ms, in a noisy run with lateness too. Since 0.4.0 the same estimate also said how long a root counts as on its beat, so that no other's word could move the sender | It goes by the root's own figure, and the present distance |
| **The deputy is first.** Its first wave had only its own chunks, so it named nobody as late, and took the paused root for a relay | 2.5 ms, in 7 of 9 pauses | A root that has failed it is late from the start |
| **Quiet senders.** A sender chose its root only when it had a new send | Up to 7 ms more for their waiting chunks | It also chooses when its root is named |
| **The clock ran on** when a sender followed another's word | One left the deputy after 3 ms, and a third root ran for 50 | Every move restarts it |

The first is the only one that 0.4.0 made worse, and so the likely cause of the difference. That is not proved: there was no bisection, and an earlier trial that turned off the credit for a beat gained nothing.

| simulated, 14 members | before | after |
| --- | --- | --- |
| From the deputy's turn until everyone's send is committed | 5.3 ms | under 2 |
| From the pause to the first turn, in a view that began on paths of 4 ms | 88 ms | under 30 |

The stories are `all_senders_follow_the_first_that_leaves_a_paused_root_whoever_that_is` and `a_paused_root_is_left_as_soon_although_the_view_began_on_slow_paths`.

## On real processes

Three runs each, in turn, on a quiet machine of 32 cores, without link-time optimisation. The scenarios were cut to 20, 7 and 9 s. The new build is 19949bcf, with the round's other changes too.

| to committed | | 0.3.0 | now |
| --- | --- | --- | --- |
| `hiccups` | p99.9 | 10.4, 10.2, 13.6 | **8.8, 8.6, 8.8** |
| | longest | 19, 20, 22 | 15, 16, 15 |
| `patient` | p99 | 0.58, 0.59, 0.58 | **1.41, 1.44, 1.47** |
| | p99.9 | 4.0, 3.8, 3.3 | 2.5, **8.7, 7.1** |
| `small-hiccups` | p99.9 | 2.8, 2.6, 2.6 | 2.5, 2.5, 2.4 |

`patient` is within its limit of 10, but slower than in 0.3.0. Its view of three shares no root, so the cause is elsewhere, and was not traced.

An earlier run of 15 s each was on a machine that was not quiet, so that lateness set every timeout. **It showed no gain.**

| to committed | p50 | p99 | p99.9 | longest |
| --- | --- | --- | --- | --- |
| 0.3.0 | 3.2 | 28 | 42 | 66 |
| 0.4.0 with this round's first fixes | 4.9 | 44 | 62 | 86 |
| the first version of this change | 3.0 | 33 | 79 | 141 |

In that version a sender under pressure heeded no other's word for its whole wait, of 155 ms or more, and so sat out the pause. It now heeds it after 50 ms and twice the lateness. [The other side of that trade](2027-01-10-one-root-behind-a-queue.md) is a full uplink.
