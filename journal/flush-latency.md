# Take the waits out of a view change

**The problem.** `hot-churn` has four view changes in 75 s, and p99.9 allows 75 ms of sends to be late. So every
millisecond of stall counts four times, and the baseline's 125 ms stalls *were* its p99.9.

**How we knew where the time went.** Each step logs at debug level, and the lab keeps the logs (`--keep`). For a kill
among 40 members at 80,000 msg/s, once [the wait for a beat](waiting-for-a-beat.md) was gone:

| step | ms |
| --- | --- |
| SIGKILL until a redial is refused (the kernel frees memory before it closes sockets) | 7 to 11, by subtraction |
| opinions reach the coordinator | 0.5 to 1 |
| prepare and promise | 1 to 1.5 |
| accept, with everyone fetching from many holders | 1.5 to 2.7, and up to 4.5 for a join |
| decide and install | 1.8 |
| resume, the gate's barrier, and the first stable send | 3.5 after a kill, 10 after a join |

**Changes** (`7a66b77`).

- A promise brings its author's own chunks, and the coordinator sends each member what it lacks with the proposal. The
  fetch is still there for what that misses, such as a dead sender's chunks.
- The wave that opened a member's gate was answered before its application saw what was behind it, which cost a round.
- In a tree, the gate's barrier rides on the waves as an empty chunk, in place of 3,120 direct writes (`b22ce18`).

Stalls at the four changes, on a quiet host: 18, 19, 19 and 14 ms before; 15, 16, 16 and 13 after, and 16, 11, 12 and 12
in a later run. These are single runs.

**A long cut.** Fetching from as few holders as possible is right for a few kilobytes. Between two sites it took one round trip for each
256 KiB, and a joiner was dropped as silent before it had its cut, twice running. After the first frame, the rest now comes from all the
senders at once. In the story for it (20 members, 40 ms apart) the joiner installs 190 ms after it is admitted, and before it never did.

**Not done.**

- *Suspecting a member from a late wave* would overlap the flush with the kernel's teardown. But healthy members are late
  by several milliseconds every few seconds, and each would then cost a flush.
- *Skipping the gate* is the one corner of promise 3 that the design warns of.

**Wrong guess.** I had budgeted 5 ms for a whole view change, and 2 to 4 for the process to die. Dying is the largest part.
