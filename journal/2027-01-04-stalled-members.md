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

## A slow member that is also the busiest sender

While it is out the load goes with it, so it keeps up as a learner, is admitted, and falls behind again. `blocked-member` has two such members.
The limits are 12 views, and 2.5 s from the fault to the last eviction.

| rule for readmission | views | last eviction | note |
| --- | --- | --- | --- |
| the probation doubles each time, and is at most 0.8 s in a view of two | about 30 | | |
| only a report can end probation, and an eviction for lagging counts three times | 20 | 10.7 s | built, and removed again. No probation helps, since the learner really does keep up |
| **only a report can end probation, and the application must take under half as long over a message as it did when it was evicted** | 6 | 1.4 s | chosen (`app/service_time.rs`) |

The learner is held to that for 15 s at most, since the load may have fallen for good. One run each.

**A wrong turn.** When the scenario first failed, its seed was changed to one that slows only listeners, on the view that the scenario was wrong. It was not:
the storm was real. The first seed is back, and the second stays as `blocked-listener`.
