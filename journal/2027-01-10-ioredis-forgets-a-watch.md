# ioredis forgot a watch, and its workers lost jobs (W629, W630)

**Found by** a model tester of the clients, on 73ef9f96, with the manual's settings.

**How it showed.** After any group's change of owner, an `EXEC` ran without its `WATCH` and sold a seat twice. With no fault at all, a worker on `BLPOP jobs 30` lost 10 of 10 jobs.

**Causes.** ioredis reconnects by itself, and does not tell its caller that a watch is gone. `failoverDetector` reconnects at every `+switch-master`, whatever its name. And `commandTimeout` rejects a call but leaves it waiting on the open connection.

**No server can prevent either.** After the owner's death, another server gets `MULTI`, `SET` and `EXEC` on a new connection, which is byte for byte what a client sends that never watched. A timeout sends nothing at all. [The same stories](patches/ioredis-on-redis.txt) were played on Redis 8.8.0 with Sentinel and ioredis 6.1.0:

| | Redis, old advice | The cache, old advice | The cache, new advice |
| --- | --- | --- | --- |
| Another master fails over | Sold twice | Sold twice | `Connection is closed` |
| Its own does | Sold twice | Not in the suite then | `Connection is closed` |
| The worker gets | 0 of 10 | 0 of 10 | 10 of 10 |

**Fix.** The advice was wrong, and is corrected: watches and blocking commands get a connection that never reconnects, and blocking commands no timeout.

| Option | Why not |
| --- | --- |
| Tell a subscriber only of its own master | It would cure one case of two, and ioredis names no master on the connection with which it subscribes |
| Fail the first transaction of a new ioredis connection | Every program that never watches would get an error |
| Drop `failoverDetector` | Its own owner's death still reconnects, and it then stays at a hung one |

**Tests.** `ioredis-forgets-a-watch-and-sells-a-seat-twice` and `an-ioredis-worker-with-the-advised-timeout-loses-jobs` now use the new advice, with the same faults and verdicts. A program that keeps the old settings still has both bugs.

## A server can prevent one case after all

A model checker objected that after *another* group's change, ioredis comes back to the same server, which saw its watch end. So a server now remembers the address and the keys of each ioredis connection that hangs up in a watch (`lost_watches.rs`). If an ioredis connects from there within 10 s, its first `EXEC` gets `EXECABORT`, provided that it names one of those keys without watching it, or that it watches nothing and an owner has just changed.

| Option | Why not |
| --- | --- |
| Announce to ioredis only the groups that its address has asked for | It asks one sentinel and listens to all. One host can use several groups |
| Announce to it only an owner that has hung | Another group's hung owner would still do it |
| Refuse whatever the keys | A program that makes a connection for each request, and drops it in a watch, would fail others with no fault |
| Answer nil | A program that never watches does not look for that |

**Cost.** Another ioredis behind that address can get one needless `EXECABORT`. **Left:** a client that comes back to another server, as after its own owner's death, or that sends no `CLIENT SETINFO`. So the advice stays.

**Tests.** The script's new cases `shared` and `receipt` keep the old settings. The worker's script now has a control: a second worker with the old timeout must lose jobs. The router's `tests/lost_watches` has what is not refused.
