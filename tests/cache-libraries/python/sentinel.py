"""redis-py finds the owner, and its successor once it has been killed."""

import os
import signal

import redis
from servers import PORTS, until

client = redis.Sentinel([("127.0.0.1", port) for port in PORTS]).master_for("cache")


def owner():
    """The process that the client is connected to, if that is the owner."""
    try:
        info = client.info()
    except redis.ConnectionError:
        return None
    return info["process_id"] if info["group_cache"]["owns"] else None


first = owner()
assert first and client.set("sentinel", "ann")
os.kill(first, signal.SIGKILL)
until(lambda: owner() not in (None, first))
assert client.set("sentinel", "bob", get=True) == b"ann"
print("redis-py followed the owner")
