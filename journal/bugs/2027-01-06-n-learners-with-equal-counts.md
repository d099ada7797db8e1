# Two learners held 489 keys each, and `force` started empty

**The suspicion.** An independent tester of the operator's tools killed and wiped a group's only member 0.4 s after it had founded an epoch. Two learners each showed 489 keys in `INFO`, but `force` found no state. That the counts were equal suggested whole snapshots.

**It is no bug.** The run's seed gives that group 50 values of 20 KB, a budget of 4 MiB, and 12 ms each way on every path. With so small a budget a snapshot moves at about a part for each round trip, so two learners that begin together stay in step.
The same setting was run with 650 keys, and the donor was killed at ten different times after the first keys had arrived:

| killed after | keys at the two learners | what followed |
| --- | --- | --- |
| 0.1, 0.2, 0.3, 0.35 and 0.4 s | 232 and 232, 441 and 441, 502 and 530, 574 and 574, 606 and 606 | `force` starts empty |
| 0.45, 0.5, 0.55 and 0.6 s | 650 and 650 | `force` keeps a learner's state |
| 0.7 s | 650 and 650 | `status` asked for no `force` |

So the tester's learners, at under 0.42 s, had part of a snapshot. With a snapshot of one part, and the donor killed as soon as a learner showed every key or up to 80 ms later, `force` kept the state ten times of ten.
Both learners had been restarted, so they had no earlier state to keep, and the group said that data may have been lost.
