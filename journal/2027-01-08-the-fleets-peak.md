# The fleet's peak with durable groups, and three ways in which overload outlasted its cause

Times are in ms, as p50/p99. "Wait" is how many CPU-seconds the 32-core machine's vCPUs waited for their host. "On four cores" is a smaller fleet on a busy machine, whose speed drifted by a factor of two. Every figure is one run.

## Where it stood

200f0c4c, without link-time optimisation, with 600 servers. The published figures were of groups in memory.

| buyers | steady | faults, p99 | edit, p99 | cores | wait |
| --- | --- | --- | --- | --- | --- |
| owner, 80,000 | 47/315 | 335 | 229 | 28.4 | 87 |
| the same, before an overload | 56/156 | | | 29.8 | 11 |
| event, 40,000 | 78/170 | 252 | 202 | 29.2 | 52 |
| any, 10,000 | 11/25, and a p99 of 679 at first | 153 | 91 | 27.4 | 8 |
| owner, on disk | 154/11,070 | | | 24.7 | 1 |

Offered 1,200,000 a second for 12 s it answered 569,000 in time, and its p99 was still 3,654 two seconds later, but the buyers themselves were 2.7 s late. Steps up to 900,000 with no deadline did not end in 85 s.

## Where the time goes

On four cores, one member's part in one round costs 400 to 540 µs: 2.6 writes to sockets, 3.3 `epoll_wait`s and 3.8 context switches. The floor is two frames at 32 µs. No function of ours has 1%.
The driver's turns have 19%, the cache's 19, reading links 11, writing them 9, the log's thread and task 12, tokio's parking 8, clients' sockets 5, the buyers 6, and the operator's tick 2.3, which has since been cut.

**About a third of that is address randomisation.** Under `setarch -R` the same cores made 10,700 and 12,000 syncs a second in place of 5,800 and 7,900, and the p50 fell from 30 to 16 and from 22 to 13. The likely reason is that processes then share what the branch predictor has learnt.
It concerns only many servers on one machine, and turning it off is unsafe, so no figure here uses it. Huge pages for the heap gained nothing (the build may have ignored the switch), `SCHED_BATCH` was within the noise, and groups in memory had 18/39 against 23/56.

The worst stalls, of 60 to 85 ms, came when all members of a large group zeroed new log segments at the same moment. I did not stagger that: on real disks each member's turn would then slow a round.

## Fewer rounds

Rounds fill the processors at any load, so they are now put apart while the server runs late. These are phases of 4 s in one run for each row, with [the knobs](2027-01-08-the-fleets-peak-knobs.patch) on f04a26d6, in a release build.
The gap was the least of so many times the lateness, so many times the last round, and the last round plus a rest.

| | none | 16, 4, 15 ms | 32, 8, 20 | 100, 8, 12 | 1000, 100, 20 | wait |
| --- | --- | --- | --- | --- | --- | --- |
| owner | 24/80 | 21/103, and 21/81 | 20/65 | 19/85 | **18/51** | 11 |
| its cores | 30.6 | 29.6, 29.2 | 28.4 | 28.0 | 25.3 | |
| event | 31/80 | 27/73 | 26/73 | 25/69 | 28/62 | 2 |

The winner would make a client that asks one thing at a time wait 20 ms for each. So the gap is bounded instead by how long requests keep coming after a round begins, and by the time that 256 take to come.
On four cores that gave 13/30, 14/32 and 14/33 while the machine was quieter, with no run of the old rule beside it. **It has not been timed on 600 servers and a quiet host.**

## All that waits goes in the next round

On [100 machines](2027-01-08-the-peak-on-100-machines.md) a group's ceiling was two batches for each round, and connections made every other round. A server now has up to eight full batches under way, a connection's window is 1 MiB,
ordinary requests do not use up a batch's time, and a round waits a twelfth of the last for that one's connections. Eleven members, whose syncs were made to take 30 ms:

| | 10,000 | 27,000 | 60,000 |
| --- | --- | --- | --- |
| owner, one connection: before | 50/92 | 98/164 | 969/2,983 |
| after | 52/94 | 60/115 | 103/177 |
| event: before | 101/155 | 115/169 | 159/245 |
| waiting only if a batch is waiting already | 105/166 | 118/194 | 139/224 |
| waiting if the last round had several, too | 57/114 | 71/142 | 141/261 |

Killed together for 3 s at 27,000 a second with no deadline, they had caught up two seconds after starting. One connection still carries at most a batch, about 3,400 requests, for each round.
By arithmetic, about 70% of what the on-sale broadcasts is the ledger's replies to reads and losing claims. That is the next thing to cut.

## A connection that stayed behind had everything refused

The deadline counted from when a connection last kept up for 50 ms, which under a real overload is never. On four cores a group of three answered 15,000 of 1,050,000 a second, with its owner doing nothing but refuse.
Now such a connection is read at full speed, and only what does not fit half its window is refused: 178,000 of 750,000. With a shortcut for short lengths in the parser, and on a quieter machine, it was 483,000 of 900,000.

On 32 cores, before that shortcut, with a wait of 0.2:

| three servers | 400,000 | 550,000 | answered in time of 1,500,000, for 5 s | 2 s later, at 80,000 |
| --- | --- | --- | --- | --- |
| buyers ask any of them | 4.5/20 | 20/147 | 508,000 | 4.5/14 |
| the owner | 3.5/14 | 11/35 | 343,000 | 4.6/32 |

The owner's one thread must both refuse and serve. A step of 700,000 came just before, and its buyers were still asking.
The fleet, with its servers at nice 10, refused some of 400,000 a second, and answered 761,000 of 1,800,000 for 8 s (wait 1.3). It had two view changes. Its recovery says nothing, since the buyers of steps beyond its ceiling ask for a minute.
On four cores, 72 servers answered 226,000 of 360,000 for 10 s, changed no view, and two seconds later had 27/53 against 19/39 before.

## Why buyers who ask any server brought the fleet down

112 or 160 servers on four cores collapsed every time. A tally of the router's questions showed that relays answered almost nothing. A relay needs 32 servers' share of the CPU, and on a full machine gets one.
Then each wait, for each group at each server, asked after the owner (six questions for each batch), turned to other relays, and rang its own timers. That kept the machine full. Handshakes, which had been suspected, were a tenth of a relay's time.

| change, each on top of the last | result |
| --- | --- |
| One allowance for all of a server's searches and changes of relay | Searches fell from 7,000 a second to 500, and lateness from 100 ms to 45. It still collapsed |
| Timers and the longest gap grow with lateness, and a lane stops at the first batch that it cannot begin | Lateness 35, and the router's polls 16% of the CPU in place of 22. It still collapsed |
| **Eight relays for each row**, each to an eighth of the fleet | 112 servers: 43/137 at 1,200 a second, and 42/104 two seconds after 18,000, with no view change. 160 answered everybody too, and had 157/841 then |

The last was not tried alone. **It doubles the connections**, from 3,400 to about 7,000, so the unit test's bound went from 6 for each server to 13. The test now also bounds the busiest server's, at 85, where a relay had 181.
In such an overload few answers are in time (2,200 and 44 a second), since no connection has enough unanswered to be refused.

## Starting

A member in memory that waited for its roll call also asked the fleet itself, one server every 200 ms, in case no roll came. All 955 did so in the same order, beginning with the server that calls the roll. Each also surveyed its roster at full pace.
They now wait 10 s before the first, and survey at a fifth of the pace. The two were not measured apart. With a wait of 1.2, from the last start until every group had sold:

| 600 servers, in seconds | first start | after SIGKILL | after SIGTERM |
| --- | --- | --- | --- |
| durable | 3.9 | 1.1 | 3.1 |
| in memory | 1.2 | | 1.8, from 12 to over 35 |

A group of three that took 2 s to form in CI could not be reproduced: eight starts took 0.05 to 0.08 s, and eight with a fourth server to ask took 0.25 to 0.46. The roll call's idle poll was left alone.

## The final build, on a host that took a third of the CPU away

09258af7. These runs overlapped a run of all of CI on another virtual machine, and only 20 to 25 cores were to be had. They show what a starved fleet does, and not whether the limits are met. No finished run misled a buyer.

| buyers | steady | faults | edit | wait |
| --- | --- | --- | --- | --- |
| owner, 80,000 (ended after 85 s, while its seats were being read) | 89/519 | 1,444/33,633 | 9,647/18,066 | 703 |
| event, 40,000 | 138/354 | 142/666 | 129/375 | 462 |
| any, 10,000 | 313/1,848 | 15,747/32,767 | 5,572/12,161 | 467 |
| owner, on disk | 130/297, with no failed attempt | | | part of 218 |

**So with no deadline, retries still keep a starved fleet behind for as long as buyers keep coming.** It now catches up once they stop. With a deadline it answered 288,000 of 1,200,000 a second for 30 s, and changed no view.
That fleet did not keep up with 200,000 (100/11,415). The buyers ran 9.7 s late, so its recovery was again not measured. `--nice` now lets them keep up.

Both runs of three servers for 30 s had not ended after 85 s, on a quiet host. By arithmetic, so many seats fill the default 1 GiB, after which buyers get `OOM` and ask for a minute. That was not confirmed. An overload run now gives its groups 16 GiB.
On four busy cores, half of which the buyers took, three servers whose buyers asked the owner answered only 71,000 of 900,000 a second for 30 s, and had 9/298 two seconds later. A third of the attempts timed out, so refusing did not keep up.
With buyers who asked any of the three, they answered 198,000 of 600,000 for 30 s, changed no view, and then had 17/57 against 8/34 before.
