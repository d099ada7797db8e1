# Testing the cluster port, DUMP and RESTORE

The programs were those of 4846ba41, unchanged, on four shared cores. No confirmed write was lost, and no seat was sold twice. Four wrong answers were found, all by reading the code. Their scripts are in `tests/bugs/answers`.

## Finds

| Script | Seen | Control | Cause |
| --- | --- | --- | --- |
| `a-rolling-restart-empties-a-cluster-clients-listings` | 0 keys of 100, in 3 runs of 3 | 100 | The duty to list passes to the oldest member. After a whole roll that is the first server to have restarted, which a map from its absence lacks. The map's masters are still masters, so none refuses. |
| `a-minority-says-that-the-cache-is-empty` | 0 keys and no error, 3 of 3 | `CLUSTERDOWN` | With no placement for slot 0's group, `Topology::of` gives the duty to its likely owner, which is dead. `empty_listing` does not ask whether this server has a majority. |
| `a-readonly-cluster-client-counts-every-key-twice` | 200 keys of 100, 2 of 2 | `CLUSTERDOWN` | After `READONLY`, a replica in the lister's shard lists too. A former master is such a replica. |
| `a-transaction-overtakes-a-redirected-write` | The earlier write lands last, 3 of 3. With `CASE=read`, a `GET` misses the write before it, 1 of 1. | In order | `Redirects` forgets a `MOVED` when a read of the socket ends. Transactions and `READONLY` reads are then forwarded, however steady the owner. |

redis-py 8.2.1 shows the first with default settings: `dbsize`, `keys` and `scan_iter` over all primaries gave 0, both 5 and 15 s after the roll. They gave 100 again once it had read the seats, and so fetched a new map.
The fourth has a third trigger. A server outside the group forwards again whenever its word of the owner is a second old: 5 changes from `MOVED` to forwarding in 500 plain `SET`s, against none at a member.

The first three share a root: an empty answer is right only if the client also asks the lister, which no server can know. A refusal when slot 0's group has no placement would cure the second, and one from any server that is no master the third.
The cure chosen for all three was [to refuse listings](2027-01-09-the-cluster-port.md) on that port. The fourth is open.

## What held

| Run | Result |
| --- | --- |
| Six runs of 70 s: five servers, 2 to 10 groups on random rosters, four at `stable` and two at `committed`. Kills of one or two servers, pauses, and whole and partial cuts. Six clients followed `MOVED`, claimed seats with `SET NX` and `RESTORE`, and counted with `INCR`. | 17,267 sales. None was lost or made twice, no counter was wrong, and no request was redirected eight times. The clients did not pipeline. |
| In those runs, `DBSIZE` at the masters of every map seen so far, 4 s after each fault and each repair | One master listed, or one failed. Each fault was repaired before the next, which is why this missed the finds. |
| 1,200 random values of all five types, from the system's Redis to the cache and back | All equal |
| `RESTORE` with six edge values of the TTL, and its keyspace events under four settings | As in Redis, but that the largest relative TTL is refused. Keys over 8 KiB are refused. |
| `RESTORE` through a new server to an owner on 0.3.0, alone and in a transaction | `ERR unsupported command`, with no effect |
| One pipeline of 200,000 writes, at a member and at an outsider | All redirected at the one, and all forwarded at the other |

## Leads

- `DUMP` gives payloads that `RESTORE` refuses: a hash of 50,000 small fields took too long on busy cores, and 20,000 did not. That is a stated limit, but a library that renames across slots and deletes first would lose the key. None was tried.
- A `WATCH` that gets `MOVED` inside a redirected pipeline makes the connection's next `EXEC` answer nil, though that transaction watched nothing. Seen once. It has no effect on data.
- After `INDOUBT`, a later request through the same server may get `MOVED`, and so skip the fence behind "the write cannot land after a later request". Not tried.
- A client that subscribes to keyspace events at every master should hear each once for every master. Not tried.
- Not tried: a new owner's `restore` event at a subscriber on 0.3.0 (the old server stayed the owner in both runs), changes of rosters, prefixes, TLS, Valkey's payloads, and the fourth find with a stock client.
