# A stall does not excuse a member's own lag

**The problem.** A server that finds itself polled late restarts its clocks, so that it accuses nobody of a silence that it caused. It also restarted the
clock of its own lag. An application that blocks the server's thread makes every poll late, so it was never behind for long enough to be evicted.
With three servers on loopback, 1,000 messages a second and one application that blocks for 4 ms over each, the sender's wait reached 9 s after 12 s, and was growing.

## Options

- *Yield after every message.* Not built. It would mend the 4 ms case, but not a process that is stalled from outside, and it reads the clock on the hot path.
- *Keep the lag clock running, and nothing else.* Built. `nobody_is_evicted_for_stalls_that_everyone_shares` then failed: one member that was a little
  behind when everyone stopped was evicted for the time that all had lost.
- **Keep it running, and count a member that was stalled as strained for three beats.** Chosen. A laggard already goes only while a majority keeps up, so a shared
  stall is overload like any other. It needs no new timer.

The first runs showed a second fault. With 50 ms of blocking, the evicted server was readmitted three times in 12 s, and held up the group each time. It said
that it was ready, and was then stalled for the whole of its probation, so it never said otherwise. A donor now puts forward only a learner that it has just heard from.

| blocking for each message | first evicted after | readmitted in 27 s | longest wait | longest wait after the first 4 s |
| --- | --- | --- | --- | --- |
| 4 ms, before | never | | 9 s and growing | |
| 4 ms | 0.8 s | once | about 1 s | 14 ms |
| 10 ms | 1.4 s | once | about 1 s | 8 ms |
| 50 ms | 0.6 s | once | 720 ms | 13 ms |

One run each. The first version of the socket test blocked for 30 ms, and passed without the fix; at 20 ms it fails without it.

A server that is stalled over and over still restarts its clocks for the *others'* silence, so it is slow to accuse anyone.

**Not solved: a slow member that is also its group's busiest sender.** While it is out the load goes with it, so it keeps up as a learner, is admitted, and falls behind
again. The first version of the `blocked-member` scenario had two such members. It installed 30 views against its limit of 12, whether their applications blocked or not.
No send waited more than 1.7 s in three runs. The probation doubles each time, but only up to 0.8 s in a view of two.
