# Another group's outage hangs node-redis

**Found by** a model tester, on fe8d3bce.

**How it showed.** Machines died in silence, which left one group with no majority. node-redis, whose own group was healthy, had none of 200 writes confirmed or refused. On 0.4.0 all are confirmed.

**Cause.** Since 52180c69 a sentinel says `+sdown` every 2 s to all subscribers, for any group that has been named there. node-redis holds its commands while it asks the sentinels in turn, and starts again if a message came meanwhile. A silent first sentinel takes at least 2 s.

**Fix.** Each pause is as long as the latest outage has lasted, from 2 s up to 30. A sentinel cannot tell which group a subscriber uses, nor its own cut from an outage, so it cannot choose whom to tell.

**Cost.** A node-redis at a cut-off server follows a new owner that came late up to as late again. The router's test demanded a message every 2 s, and now demands these pauses.

**Test.** `another-groups-outage-hangs-node-redis`.
