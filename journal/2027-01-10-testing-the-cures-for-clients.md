# Testing the cures for clients

A model tester tried 89020bb2..fe8d3bce with the stock libraries. Five bugs are new with those changes, and have their own entries, as does one of node-redis's.

**What held.**

- node-redis, ioredis and redis-py ran with the manual's settings through kills, cuts, a pause, a split and a merge. No `WATCH` counter repeated, no script's count either, and none of 5,600 jobs was lost or doubled. Near caches were right 3 s after each write, except cluster clients' while their master was paused.
- 250 streams with words of every boundary's length went to Redis 8.8 and back. 200 hashes that had had deadlines were imported.
- Python and Go refused a misread command when its sender was the only replica in its language. Go outlasts a pause behind a heartbeat.
- Redisson kept 100 locks, and 8,000 at the cluster port, through an outage of 14 s.

**The changed scripts.**

- `redissons-cluster-subscribers-are-deaf-after-a-move` is weaker: it now passes on 0.4.0. Its `CASE=plain` fails there and passes here, but is in no `# cases:`, so nothing plays it.
- The two scripts of `export` and `import` are skipped with Debian's Redis 7.0, unless `REDIS_SERVER` names a newer.
- The new cases of ioredis's watch and of another group's outage all fail on 0.4.0, as they should.
- ioredis's three stories and Redisson's sharded topics do fail on Redis 8.8.

**Leads.**

- A program that follows the manual gets `EXECABORT` on an ioredis that never watched: 3 of 2,160 transactions, in three faults. The manual does not say so.
- A renewal that is tried again can *shorten* a lock that its holder has since taken with a longer lease. Not played.
- Java's spare connection for snapshots gets heartbeats that nobody reads, for hours. Not played.
- Older releases of redis-py may recurse for each push, which a stall of many minutes would overflow. Not played.
- Not played under faults: go-redis, the near caches of Jedis and Lettuce, Redisson's read and fair locks, and other cluster clients in a cut between groups.
