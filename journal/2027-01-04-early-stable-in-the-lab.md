# The lab catches an early "stable" on every run

**The problem.** The lab checked that survivors had delivered a stable message by the end of its view, but not that they had done so when it was
reported. Only a history shows that, and the runs at full rate keep none. A review planted three mistakes that report "stable" early, and the lab passed
them all, one with far better latency.

## Options

- *A history on every run.* Not built. At 120 bytes for each delivery, `hot-churn` would write about 380 MB a second.
- *Counters in shared memory, which a sender reads when it is told "stable".* Not built. It needs no clock, but works on one machine only.
- *Senders mark every nth message for timing.* Not built. It would seldom pick the few messages that a view change holds up.
- **Each receiver keeps the time of its slowest delivery in every 50 ms, and of its last from each sender in each view.** Chosen. Senders already record when every
  outcome came. A receiver uses a clock reading from before the delivery, so an error can only excuse the library.

Sampling cannot catch a library that acknowledges before the application has finished, if the application shares its thread and never waits.
So three members of each group hold up one message each in the warm-up. Doing that in the measured time would have moved the tail latencies.

## What it catches

Each figure is from one short run, and counts the sampled deliveries that came after their report.

| mistake | run | late samples |
| --- | --- | --- |
| stable at a majority | `reboots` | 263 of 882 |
| the same in a grid | `hot-churn` | 635 of 12,332 |
| an old view's sends are stable with the next view | `hot-churn` | 485 of 14,677 |
| acknowledged when handed out | `hot-churn` | 3 of 14,692, one for each hold-up |
| stable at a majority, and acknowledged when handed out | three shares on loopback, merged | 5 of 12, and 3 of 12 |

The mistakes in `crates/viewsync-lab/mistakes` are smaller changes of the same kinds. Those for a majority still wait until every member *holds* the message, so they are harder to see.

## What it costs

`hot-churn` without faults for 8 s, on a busy machine. Taking turns, the new lab had the worse p99 three times of three (21.2, 12.4 and 8.3 ms against 5.6, 6.5 and 3.4, in runs of 10 s).
So both were run at once, to share the same noise, and the difference went away:

| p50 ms, before / after | p99 ms | cores |
| --- | --- | --- |
| 6.72 / 6.91 | 25.1 / 23.8 | 8.13 / 8.10 |
| 5.31 / 5.38 | 17.2 / 13.6 | 5.99 / 6.03 |
| 3.33 / 3.39 | 9.2 / 9.5 | 7.35 / 7.37 |
| 21.5 / 22.3 | 49.7 / 48.6 | 4.44 / 4.47 |

The median is 1 to 4% higher in each pair, and a server's median memory 0.3 to 0.5 MiB. It has not been measured on a quiet machine.

## What went wrong

- At first a member could hold up its own message. It cannot hear of the outcome meanwhile, so only one or two hold-ups of three showed the mistake.
- The first mistake for a grid was not caught. A large view becomes a grid only under strain, and a second such run logged no change of shape. The planted mistakes now fix the shape.
