# Why a large fleet was slow to start

**The problem.** Under `auto_init`, 150 of the lab's servers took 30 to 45 s to form, and some groups 16 s after a reboot. 150 caches with one shared file took 2.4 s, so the size was not the cause.

| cause | cure |
| --- | --- |
| Each lab server has its own file. A caller sent its roll to all who waited, but a server takes one only from its own first server. The caller insisted for 15 s before it called the next roll. I found this by reading, and a test plays it | A server asks for the roll only of its own first server. A caller waits 2 s at most for its sends |
| A wish that reached nobody was repeated after 40 ms for each server, which is 24 s at 600 | A wish is acknowledged, and only then does that rest apply. A new stamp wishes at once |
| After a stop, each member asked every server itself: 90,000 connections or more | One roll says which servers have the same file and no part in the group or a rival. The member asks only the rest |
| Under `auto_init`, servers with saved states also asked to start anew, with a new stamp for each change in who answered | In a large fleet they leave that for their first 10 s |

**What failed.** I first let only one member of each group ask at full pace. A run with 600 caches still timed out after a minute. I also had each roll cancel the sending of the last, which can starve the end of the list.

## Figures

`bench/fleet-start`, 600 caches on 32 cores and one virtual disk, in a release build without link-time optimisation. They are seconds from the last start until every group has sold. The host made the runs wait for 23 to 41 CPU-seconds in 160 s.

| | runs |
| --- | --- |
| First start, in memory | 1.59, 1.60, 1.47 |
| First start, durable | 2.85, **5.94, 5.53**. On tmpfs, 1.58 |
| After SIGKILL, durable | 1.93, 1.79, 2.05. On tmpfs, 1.03 |
| After SIGTERM, in memory | **12.3, over 35, 23.6**. The host took 5, 162 and 10 CPU-seconds from those runs |

**The last row misses its 5 s.** The last cure above did not mend it: three runs without that had not formed when they were ended, 35 s into the script. 100 servers on two cores take 3.6 s.
In the best run every state was loaded after 4 s, and nobody resumed until 9 s, so the roll is late. The machine is saturated meanwhile. I suspect that the groups' inquiries starve the first server, and that 600 unacknowledged wishes then keep it so.
Have one member of each group wish, and let a group that awaits a roll doze, as one that awaits `init` does.

A durable first start makes 965 logs on that one disk, each with about ten syncs and 1.5 MiB of zeros. In one run after SIGKILL the last server was ready only after 16.6 s, which is not traced.

An earlier run took 7.3 s at first and 7.4 s after SIGKILL. It had the old cache and failure detector, and random rosters that left a fifth of the servers in no group. Each of those surveys the whole fleet until it is ready, which I suspect and did not separate.
The script now deals rosters as the lab does.
