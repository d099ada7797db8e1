# Sending stranded clients elsewhere (H616, W632)

**Found by** a model tester of the clients, on 73ef9f96. Beside a healthy majority, node-redis and every cluster client stayed at a cut-off owner for all of 60 s, and Jedis at a dead server. The close that moves other libraries left Redisson's near cache deaf.

**Cause.** There was one means, [the close](bugs/2027-01-09-h38-a-sentinel-client-stayed.md), and each library obeys another. By their sources:

| Library | Looks again when | So a server now |
| --- | --- | --- |
| node-redis | Its one sentinel publishes anything. It then asks each in turn, once | Says `+sdown`, [ever more seldom](2027-01-10-another-groups-outage-hangs-node-redis.md), while it has no owner for a group that it was asked for |
| Jedis | A sentinel says `+switch-master` | Follows such a group from outside too, while it has subscribers (`announcer.rs`) |
| Cluster clients | They get `MOVED`. Jedis then asks that same connection for the map | Says `MOVED` of another member after 5 s, and that connection's map agrees |
| Redisson in cluster mode | Every 5 s, at some master | Names the others in turn if it reaches no group, and itself if it reaches another, [on a member's word](2027-01-10-a-cut-between-groups-gives-a-redisson-lock-away.md) |
| Redisson's and Lettuce's near caches | They connect again without tracking | Never closes those. redis-py and go-redis track on every connection, and need the close |

A server outside a group also went on giving a dead owner for ever to a client that only asked, since a search ended with the half second that a question waits. It now asks until it knows.

| Option | Why not |
| --- | --- |
| Always `MOVED` while there is no owner | A server cannot tell its own cut from the group's outage. Survivors would send clients to each other, and Redisson follows without limit or pause |
| Refuse `CLUSTER SLOTS` | The manual promises a whole map, and it would not move a client that never asks |
| Close Sentinel's subscriptions | node-redis with `maxCommandRediscovers: 0` tries once. If no sentinel has an owner yet, it is left with no subscription |
| Spare every tracking connection | redis-py with a near cache would stay at the cut-off owner |

**A wrong guess.** The first try changed nothing at the cluster port. A connection's age was the difference of two clocks, one of which stands still while the server is idle. So `CLIENT LIST` had always said `age=0` too, which is mended.

**Cost.** In a real outage, a cluster client gets one `MOVED` in 5 s on each connection, perhaps to a dead server. A sentinel outside a group asks about it a few times a second while it has subscribers, and announces up to a second later than members. A Lettuce with a near cache stays at a cut-off server until it is made anew.

**Tests.** `node-redis-stays-at-a-cut-off-owner`, `cluster-clients-stay-at-a-cut-off-owner`, `jedis-stays-at-a-dead-server-after-its-group-has-moved`, `a-stranded-close-leaves-a-near-cache-deaf`, and the router's `tests/stranded`.
