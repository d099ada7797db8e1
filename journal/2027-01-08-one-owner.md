# One owner for each cache group, with no I/O of its own

## The problem

Each member owned a part of its group's keys, so a group of 40 had 40 owners, each with a fortieth of the traffic, and nearly every request woke every member. A read was a broadcast, and a write to a quiet part was two.
600 servers on 32 cores were full at 10,000 requests a second. Nothing could span keys. And the simulator had never run the code on which "no seat is sold twice" rests.

## What was chosen

| choice | instead of | why |
| --- | --- | --- |
| One partition, whose home is a rendezvous hash of the group's name and the members' names | the oldest member | After a rolling restart the oldest members of all groups are the same few servers. The hash also lets a router guess the owner from its file. The cost is that an owner which returns takes the group back. Only the cache does this: four socket tests of `viewsync::owners` failed when it applied to all, and a user's program could rely on the same |
| A batch in doubt is sent again, and the owner looks in the ledger | asking members for its fate | One path for everything. The fate question, its markers and the head count for `OOM` are gone, and `RESUME` is an ordinary request |
| The ledger has each connection's replies up to its last write | only the replies for changed keys | A read that was pipelined ahead of a write must not run again after it. The cost is that such a read's reply is broadcast |
| A read is a barrier, and at committed a question to the deputies | an empty decision | No broadcast and no sync. The barrier asks the bare majority that answered last time |
| At stable, members apply a decision on delivery | a reminder 100 ms later, or 2 s later | No delivered decision is dropped at stable. A decision that publishes a message still waits until it is settled, since a subscriber cannot unhear it |
| Pieces of a large decision are entries of the log, and the last says how many it has | pieces in the replica | A refusal or a takeover can leave the first pieces behind, and they must not be joined to the next decision |
| Every batch waits for the group's time | only commands that need it | The engine cannot say beforehand whether a script needs it. It costs one round trip after ten quiet seconds |

## What it costs a lone group

The stores' yardstick, one run or one search of four each, on a quiet 32-core machine. "Before" is a998bdcd. The vCPUs waited 8.2 s for the host in its runs, 2.5 s in those of the second column, and 0.2 s in the third's.
Each cell has the ceiling, and then the p50 in ms and the servers' cores at 10,000 a second.

| members | before | as first built: two rounds at once, and a gap from six members | as it is: four rounds, and a gap from ten |
| --- | --- | --- | --- |
| 3 | 259,500; 0.80; 2.2 | 372,000; 1.19; 1.7 | 350,000 at a p99 of 6.2, with no search; 1.00; 1.8 |
| 5 | 346,000; 0.81; 3.5 | 322,000; 1.33; 2.5 | not run |
| 9 | 346,000; 1.01; 6.0 | 241,500; 3.99; 1.9 | 300,000 at a p99 of 18.6, with no search; 1.59; 3.0 |

So a group of three gained two fifths, one of nine lost an eighth, and the median is 0.2 to 0.6 ms longer. With one round at a time, a group of three had a p50 of 1.25.
Redis with `WAIT` had a ceiling of 300,000 and a p50 of 0.37. The aims of twice its ceiling, and of 1.5 times its median, are missed. Two requests in three are forwarded here and none in Redis, and a connection has requests in one batch at a time.

The yardstick's judge, three runs side by side on the second column's build (13 s of waiting for the host), held but for one limit. A frozen member at stable made the longest wait 254 to 318 ms, against 250.
That is the eviction: the wait is the same whether or not the frozen member is the owner.

## Checkpoints

A snapshot's parts were at first made on the thread that serves requests, one between any two turns. In a durable group of a million keys that took about a quarter of all CPU time, nearly all of it waiting for memory. They are now made on another thread.
Three servers and the generator shared three cores of a busy machine, at 30,000 requests a second. The p99 was 50 and 79 ms before, and 52 and 27 after, so the gain is not proven. It has not been timed with cores to spare.

## What the simulator found

The replica rides on the simulated application, inside its messages and snapshots. That took a few hooks, where a second kind of application would have needed its own nemesis, operator and oracles.

- **A router that never recovered.** Once a group had been silent for 10 s, the router dropped its fence at every poll and sent another, so no answer ever counted. It showed within 60 seeds.
- **Two members that took a group from each other for ever,** at committed, on a network whose delays varied by more than the 15 ms that an owner has to answer. It was one seed in 3,600. With one owner that stops the whole group. The 15 ms now doubles after each short term.

Of 15 planted mistakes, two were at first missed in 600 seeds. A read without its barrier was hidden, because a replaced owner always had a write waiting, which held its reads up. Some servers now have only readers.
An owner that serves too early is mostly hidden by its first wait for the group's time, and took about 1,000 seeds.

In `owners.pml` a read is safe even if a fenced deputy answers its question, so long as that deputy is still in the owner's term. The code keeps the stricter rule, which is easier to argue.
