# Playing the table of client settings

`the-table-of-settings-holds-through-faults` runs each of the manual's six rows under Sentinel, with `WATCH`, a script, `BLPOP` and a near cache (ioredis has none). It moves the keys, and stops, kills, cuts off and freezes the owner. The first runs, by the model that had just [mended stranded clients](2027-01-10-sending-stranded-clients-elsewhere.md), found three things.

| Find | Cause | Cure |
| --- | --- | --- |
| After a move and then a cut, redis-py stayed at the cut-off server | A server closed only the clients of a group that Sentinel had named it for, and the keys were now in another | It closes them while any such group is down. The router's `a_client_that_was_sent_here_for_one_group…` tests that |
| Jedis's `BLPOP` stayed at a frozen server | It has no timeout for blocking commands | The manual gives one |
| Lettuce's near cache stayed stale while its server was frozen | Nothing looks at a connection whose keys are all cached | The manual says to ping it |

A frozen server can say nothing, so no server could prevent the last two. They were not played on Redis.

No run confirmed a count twice, lost a confirmed note, or gave a job twice. The first lost one job of 642, at node-redis, in a run with a kill. Which fault took it was not traced. All libraries worked again within 3 s of a move, 5 s of a stop or a kill, 6 s of a freeze and 7 s of a cut, once those were cured.

**Not played:** the cluster port, for which the table has no rows, ioredis 5, and a Lettuce whose first sentinel is the one that is cut off.
