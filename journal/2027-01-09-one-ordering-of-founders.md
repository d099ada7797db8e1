# One ordering of founders

**The problem.** [W502](bugs/2027-01-09-w502-an-old-disk-outranks-a-joiner.md): `force` began from a member's rolled-back disk beside a joiner's later state. Four functions compared founders, and each weighed an old disk at another place or not at all.

**The rule** is in `recovery/ranking.rs`. A member that lacks a chunk which a member or a learner of its view has let go of is ranked as a learner is, by the chunks that it holds. Every choice and every comparison uses that one `Progress`. A proof of no loss only breaks ties.

| option | result |
| --- | --- |
| The trial patch, which ranks an old member as a learner that holds nothing | Cures the seed. By reading, a learner whose snapshot is older than the old disk would then win, and so would a member that is behind in an earlier view |
| Let learners expose an old disk to the test for a live majority too | Not needed for the bug, so left out |
| Rank the proof of witnesses in a recovery by two disks too | Builds of 0.3.0 and this one could choose differently, and wait for each other |

Two drafts of the story passed without the cure, as planted mistake 257 showed. The joiner must still be a learner, and must have the sale only in its snapshot, or the old member can fetch it.

## The simulator's two wrong alarms

Both trial patches were narrowed.

- **A file that is loaded during an order.** The trial excused any passed-over server with no vote, so also a paused learner with its state in memory. Now the process must have started after the order. To ask whether the state is from a file was not enough: the application cannot tell that of a learner's (`--durable` 160192344).
- **A slow copy to a durable group's second disk.** The trial added the whole copy's round trips to the deadline as soon as a founder was alone. Now only those count that a budget below the smallest real one adds, and only for as long as the founder is alone. With a real budget the deadline is unchanged. All seven seeds pass, in at most 9.9 s.

## `--total-order` seed 14451040702, at acb43d2d

It is the known issue of a distant member with one cut link, and has nothing to do with total order. Server c is first in rank and 943 ms from everyone, and its link to h is cut. Only h suspects it, so it is not evicted, and nothing is stable until the two have a relay. The link is cut at 0.44 s, they lose touch at 1.3 s, the first relay is set up at 3.7 s, and both use one from 4.8 s. A send then needs more than the 0.7 s that are left. Promise 5 covers round trips of 500 ms.
