"""redis-py in cluster mode, for tests/cache-cluster/follow.py."""

import sys

import redis

client = redis.RedisCluster("127.0.0.1", 7400, decode_responses=True)
for line in sys.stdin:
    try:
        pipeline = client.pipeline()
        for n in range(100):
            pipeline.set(f"seat:{n}", line)
        pipeline.execute()
        assert all(client.get(f"seat:{n}") == line for n in range(100))
        print("ok", flush=True)
    except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
        print(repr(error), flush=True)
