# W631: Redisson's near cache never heard of a sale

Found by a model tester of the clients, on 73ef9f96. It worked on 0.3.0, which listed no replicas.

**How it showed.** With no fault and default settings, under Sentinel or at the cluster port, a sold seat read as free for good.

**Cause.** Redisson turns tracking on only at masters, and reads at the replicas that it is shown.

**Fix.** It is shown none. Its near cache needs RESP3, and of the libraries that are tested it alone sends no `CLIENT SETINFO LIB-NAME`, so that is the rule, in `may_read_at_replicas`. The others keep their replicas.

At the cluster port that alone would have been a new bug. Redisson 4.8's source shows that it asks for the map only at servers that have slots, or their replicas. So it would stay for ever at a sole master that died. Two other members are therefore shown as the masters of one slot each, of which no server says a first `MOVED`. Redisson subscribes to keyspace events at every master, so that in turn needed [W637](2027-01-10-cluster-clients-hear-each-expiry-once-for-every-master.md).

| Option | Why not |
| --- | --- |
| List no replicas to anybody | `slave_for` and `ReplicaOnly` are documented ways to spread a hot event |
| Advise `readMode = MASTER` | A server can prevent it, and defaults must be safe |
| Answer a replica's reads with `MOVED` | Redisson repeats the read on an untracked connection |
| Answer them with `LOADING` | That keeps the tracking, but nothing tells Redisson's data connections from a plain client's |
| Treat its tracking as `BCAST` | Every sale would go to every client, and Redisson ignores the null invalidation that follows a backlog |
| Show the other members as masters without slots, or as failed replicas | Redisson drops both from the servers that it asks |

**Cost.** A RESP3 library that gives no name, such as Lettuce before 6.3, finds no replicas. Not tried: whether Redisson tracks again at a new master, which is the library's affair.

**Tests.** `redissons-near-cache-never-hears-of-a-sale` in both cases, and `redisson-stays-at-a-dead-sole-master`.
