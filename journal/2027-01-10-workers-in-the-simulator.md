# Workers in the simulator

**The problem.** Two bugs that needed no fault had passed every seed: a delivery in a full group, and a waiter whose keys a move parts.
The simulator's cache had no streams, no blocked clients, and a limit on memory that nothing reached.

**What was added.** `--workers` is a new option, so that existing seeds keep their meaning. Workers push and `BRPOP` pairs of queues, use a
consumer group, and hang up. An `ECHO` follows each command, so a reply too many or too few shows at once. Without `--moves` they fill a
group of 1 MiB, which refuses writes or evicts. With it they leave room, since a full target takes no keys.

| mistake put back | caught in 100 seeds | by |
| --- | --- | --- |
| `cache-members-allow-no-reserve` | 12 | `cache-halts` |
| `moves-probe-divided` | 2 | `cache-one-reply` |

**What failed first.** 10 of the first 300 seeds missed the recovery's deadline of 5 s, and the deadline was left alone. In five of the six that were
traced, the mebibyte of state was still on its way, and in the sixth a member lagged while it gave a snapshot. Seeds draw budgets from 8 KiB, and the simulated application writes a snapshot in parts of as little
as 256 bytes, one in each turn. Runs that fill the group now have budgets of 8 MiB or more, and parts of up to 64 KiB. 600 such seeds pass, and 150 with moves.

**Not covered.** A full group beside a move, and whether a job survives a hang-up. The router's and the cache's own tests have the second.
