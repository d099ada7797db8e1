# W620: an abandoned import overwrote sales

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** An import's server froze. The operator interrupted the import, ran it again at another server, and opened the shop. The first server woke and ran the `RESTORE`s that were in its socket: about 1,250 of 20,000 sold seats were free again.

**Cause.** A write was tied to nothing. No server can tell how old the bytes in a socket are, so whatever guards a write has to travel with it.

**Fix.** Each write to the cache is a transaction that watches its own key, from a moment before it was sent. `WATCH` could not be used as it is: its versions are kept by the connection, so it costs a round trip for each transaction, and a transaction is in one group. Two commands of the router split it: `KEYSTAMP` gives the version to the client, and `WATCHFROM` takes it back. Owners see an ordinary watch and an ordinary transaction, so no format changes, and only the server that is dialled must be new. A watch can fail with no change to its key (a move, or a removal in its bucket), so a live import takes a new stamp and sends that write again. A dead one cannot.

| Option | Why not |
| --- | --- |
| `HALT` and `RESUME`, as a restore does. The issue suggested it | They need the operator's token and an empty group, and stop the buyers. Importing one event into a cache that sells others is documented |
| A number for each import, kept by each group | New replicated state, which must follow moved keys. It also fences nothing until a second import begins |
| A deadline in each write | It rests on clocks, and every import would have to wait it out |
| Build every key under a scratch name, and rename it | Twice the writes, and a user may not have the scratch names |
| Drop a request whose client has hung up | A cut link delivers the bytes with no hang-up |

**What it does not do.** A late write still lands on a key that nobody has touched since, which is what the import was asked to do. An import that was only suspended, and is continued, is still a running import. A running Redis as the destination is not guarded.

**Cost.** Five commands for each key, where there was one. 300,000 small keys take 9.0, 9.8 and 10.0 s, against 5.2, 5.3 and 5.4, in turn on three busy cores that also ran the servers. One command that carries the stamp and the write would win most of that back.

**Tests.** `an-abandoned-import-overwrites-sales`, and `an-import-that-the-network-holds-back-overwrites-sales`, which holds back the very last writes, of strings, new keys and a large set. All three of its cases show on 73ef9f96.
