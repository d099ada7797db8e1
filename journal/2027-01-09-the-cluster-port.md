# The cluster port, DUMP and RESTORE

## The problem

No Redis Cluster client could connect. The manual said to use plain mode, where libraries assume one keyspace: on ten groups Spring Session logged in 8 times of 100, since it renames a session at each login. A plain client also pays a hop for every key that its server does not own.

## What was built

A second port that speaks Redis Cluster. Every server could already forward, so `MOVED` is only advice, and no promise rests on it. It is said before the request goes anywhere, which keeps "an error means no effect".

| Question | Choice | Why not the others |
| --- | --- | --- |
| Which prefix is the map of slots? | The one with the most groups | The empty prefix may not exist, and beside three `seat:` groups it would send every seat to one server. A setting is one more thing to get wrong. |
| A server that owns one group and follows another | It is only a master | `CLUSTER NODES` has one line for each node, and clients keep one role for each address. So in a small fleet where every server owns something, no replica is listed. |
| When is `MOVED` said? | The owner has been the same for a second, word of it is fresh, and the key really is in the group that its slot shows | Without the last, two servers with different files could send a client back and forth. |
| Where does a pipeline end? | Where a read of the socket ends between two commands, with nothing behind it | A time limit would keep redirecting a client that had come back to this server as the new owner. "All replies are written" never comes for a multiplexed client. A pipeline that TCP splits exactly between commands, just as the owner changes, can still be reordered, as in Redis. |
| Transactions | Forwarded, unless their pipeline has been redirected | A `WATCH` that fails must fail the `EXEC` behind it, and clients differ in whether they follow `MOVED` from inside `MULTI`. |

## Listings: three wrong designs, and a refusal

Clients send `DBSIZE`, `KEYS` and `SCAN` to every master and add up the answers, and each of our servers answers for the whole fleet.

1. **The master of slot 0 answers, and the others answer empty.** When a server comes back it takes its groups back, and its stand-in stays alive. A client whose map was made meanwhile lacks the new master of slot 0, and counts nothing. I saw that coming, and added:
2. **The former master refuses, once on each older connection.** ioredis and node-redis took the refusal, kept their maps, and then counted 0 keys of 100. Jedis, whose map was fresh, was refused for nothing.
3. **The oldest member of slot 0's group that is a master answers.** A server that comes back is the youngest, so the duty stays where it was. If the lister stops being a master, it refuses every time. With one group any server answers. All six clients count 100 keys in every round of the handover.

The third was wrong too: [a test](2027-01-09-testing-the-cluster-port.md) counted 0 keys of 100 after a rolling restart and in a minority, and 200 after `READONLY`. An empty answer is right only if the client also asks the lister, and no server knows a client's map. Having each master list its own groups has the same hole, for a part of the keys.

So the cluster port refuses `DBSIZE`, `KEYS` and `SCAN`, and names the client port. The lister is gone. A fleet of one group is no exception: a server outside the group shows itself as a second master, and a command that works until a group is added would be a trap. `RANDOMKEY` stays, since any one server's answer is true. The cost is that library calls which list keys need a plain client.

## DUMP and RESTORE

The payload is Redis's RDB, so keys can also be copied from and to Redis. A private format would have been a third of the code. `DUMP` writes only the plain encodings: Redis's own bytes differ between versions, so the comparison restores each side's payload at both, and compares the contents. That passes beside Redis 7.0 and 8.8. Ziplists, which neither writes, are tested only with bytes made from the format's description. The `lzf` crate is deprecated, so its twenty lines are ours.

`RESTORE` makes only edits that 0.3.0 knows, so it needs no new format.

## Speed

Three durable groups on three servers, with their logs in memory, and `redis-benchmark -r 100000` with three threads: at one server's client port, and with `--cluster`. Two of the servers owned groups. All of it shared three cores with compilers, so the rates are low and noisy, and only the servers' CPU time is worth comparing. Three alternate runs of each, in order.

| Load | Servers' CPU for a request, plain (µs) | Cluster | Thousand requests a second, plain | Cluster |
| --- | --- | --- | --- | --- |
| `GET`, 3 clients | 241, 235, 265 | 193, 211, 210 | 4.7, 4.7, 3.9 | 6.7, 5.0, 4.7 |
| `SET`, 3 clients | 965, 843, 1,111 | 1,017, 985, 980 | 1.6, 1.8, 1.4 | 1.3, 1.3, 1.8 |
| `GET`, 48 clients | 71, 91, 53 | 52, 52, 36 | 17, 10, 23 | 23, 27, 40 |
| `SET`, 48 clients | 190, 219, 240 | 144, 158, 154 | 10.0, 3.0, 2.8 | 8.0, 4.3, 4.9 |
| `SET`, 48 clients, pipelines of 16 | 28, 29, 32 | 17, 22, 19 | 64, 55, 41 | 106, 66, 79 |

So the cluster port saved about a third of the CPU under load, and nothing that can be seen for lone writes. It has not been timed on a quiet machine, or with many groups.

## Pieces

They are in [the entry on moving keys](2027-01-10-moving-keys.md).
