# A learner never gives up its state early

## The problem

Two known issues lost data at a rejoining server, and each had a story that failed.

- A learner whose disk could not hold the snapshot reset its application at the first part of the next one. A crash of every donor then lost everything.
- A learner's tail (the chunks in its state that may not be stable) shared its room with the chunks that it had kept as a member. With a budget of 1 MiB and messages of 250 KB, the tail was thrown away, and a founder could not fetch it.

Both were the same choice: when memory and data conflicted, the budget won.

## The snapshot

| option | verdict |
| --- | --- |
| Stay out whenever the disk fails | Safe, but a server with no `data_dir` could never rejoin with a state of over 8 MiB. That is the library's default, so it would break programs that work today. |
| Hold it in memory with no limit | A donor that lies could exhaust memory, and so could an honest state of half the machine. |
| A limit of four budgets | It ties the size of a state to a setting about traffic. A program with a budget of 1 MiB would be kept out by a state of 4 MiB. |
| **A fixed limit of 256 MiB** | Chosen. One figure in promise 6, and no setting. |

These were weighed on paper, and only the last was built. An attempt uses the disk or memory, never both, since parts that went to a disk which then failed cannot be trusted.
If both fail, the server rests for 30 s, and the rest doubles up to 15 minutes. In the story, its donors take two snapshots in 80 s. The ordinary rest between attempts is 50 to 150 ms.

One case remains, and is a fault of the disk: a snapshot that was written whole and cannot be read back after the reset. The server then has no state, as after a crash.

## The tail

The design's patch counted at most one window of other chunks against the tail. On paper that leaves the tail one window, where it needs a window, the sixteenth that the donor has not yet called stable, and the start of the next view.
So the tail now has its room to itself, and `Tails` no longer knows of other chunks. Promise 6 allows a rejoining server half a budget more, and a second largest message for each member.
The simulator grants that only to a server that is not a member.
