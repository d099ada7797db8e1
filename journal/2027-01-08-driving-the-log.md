# Driving a durable group's log

**The problem.** Answers wait for a sync, 600 servers share 32 cores, and a disk may hold no more than three times a large state.

| question | chosen | instead of |
| --- | --- | --- |
| Threads | Two tasks for each group, which borrow the runtime's blocking threads. A sync is two wake-ups, and an idle group has no thread | One thread for a server, where one group's sync delays the next. Answering from the disk's thread, which could lose its processor while it holds the node's lock. io_uring, which hands a sync to a kernel thread anyway. None was built |
| Small syncs | A one-page batch grows, by copies to its own page and the next in turn. 100 syncs of 100 bytes take at most 6 pages | A page each, so 100. Padding then sets the pace of checkpoints. Rewriting one page in place could tear what was acknowledged |
| When to checkpoint | When the log and its records together reach 0.6 of the last checkpoint, or 8 times a small one | "Twice the checkpoint", which breaks the bound |
| Room | Ask for more than is needed. If only that fails, checkpoint early. If the least fails, tell the node | One threshold, with which a member left the view 50 ms before a checkpoint cured it |
| A checkpoint's writes | Synced each 2 MiB, and the old file is freed 8 MiB at a time | One unlink. In a bare test on a busy disk, that held a neighbour's sync for 29 ms, and the steps for 6 |

**What real processes showed.** When every disk filled, the owner left first, and its successor could not send the opening of its term. So even reads got `CLUSTERDOWN`. `owners` now sends its empty messages from the room that is kept for votes.
The independent tester found that `status` called such a group `degraded`. It is now `failing`.

## Figures

32 cores and one virtual disk that all servers share, in a release build without link-time optimisation. The host made the runs wait for 23 to 41 CPU-seconds in 160 s. Every request is a claim of 200 bytes.

| `bench/syncing-stores` | p50 at 10,000 a second, ms | most claims a second with p99 under 20 ms, one search |
| --- | --- | --- |
| Three in memory | 1.18, 1.11, 1.20 | |
| Three, durable | 2.27, 2.11, 2.43 | 90,000. The p99 was 20.5 at 103,500, 20.1 at 120,000 and 25.6 at 160,000 |
| etcd | 4.93, 4.51, 4.54 | 18,000 |
| NATS, `sync_interval: always` | | 4,700. The p99 was 70 at 8,000 |
| One Redis, `appendfsync always` | 0.70, 0.64, 0.60 | 128,500 |

So durability adds 1.0 to 1.2 ms, where 1.0 was the limit, and the group is 30% short of one Redis. It carried 160,000, so it is the tail that fails. I suspect the checkpoints of a growing state, which were then still freed at once.

| `bench/large-group`, 1 GiB, one run each | restart, s | most on disk | p99 at 20,000 writes of 1 kB a second, ms |
| --- | --- | --- | --- |
| The old cache, with no checkpoint in the timed part | 2.39 | 2,258 MiB | 2.9 |
| With checkpoints, each old one freed at once | 4.61 | 2,832 MiB, or 2.74 times | **75** |
| Freed by steps | 4.01 | 2,849 MiB | 11.8, and 18.4 in the worst second |
| The same on tmpfs | 4.24 | 2,805 MiB | 8.5, and 15.4 |

`hot-churn` with all 40 members durable on that disk, in one run: committed p50 16.6 and p99 57 ms, stable 25.3 and 85 ms, on 20.3 cores. It carried its whole rate, and every promise held.
