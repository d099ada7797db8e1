# An exported stream crashed the Redis that read it (H617)

**Found by** a model tester, on 73ef9f96. `export` verified a stream with a value of just 16,378 bytes, and Redis 8.8.0 died at the first `XRANGE`.

**Cause.** In a listpack, an element of 16,383 bytes is followed by its length in three bytes, or in two in some releases of Redis 8.8, Redis 8.10 and Valkey 9.1. `RESTORE` does not look inside, and `DUMP` gives the same bytes back.

**Fix.** No payload suits both: such a word has one encoding, and a spare byte would be an element to one reader and not to the other. So when `export` meets such a stream, it has the destination pack one under a scratch key, and writes as that did. A list of versions would have gone stale.

**Left.** The cache's own `DUMP` writes three bytes, as Redis 7 does, and a file suits the `redis-server` that made it.

**Tests.** `an-exported-stream-crashes-the-redis-that-reads-it`, which needs such a Redis, and `a_stream_is_packed_as_its_reader_does_where_servers_differ`.
