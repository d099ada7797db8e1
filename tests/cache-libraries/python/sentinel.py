"""redis-py finds the owner and a replica, and the owner's successor once it has been killed."""

import os
import signal

import redis
from servers import PORTS, until

sentinels = redis.Sentinel([("127.0.0.1", port) for port in PORTS])
client = sentinels.master_for("cache")


def owner():
    """The process that the client is connected to, if that is the owner."""
    try:
        info = client.info()
    except redis.ConnectionError:
        return None
    return info["process_id"] if info["group_cache"]["owns"] else None


first = owner()
assert first and client.set("sentinel", "ann")
until(lambda: len(sentinels.discover_slaves("cache")) == 2)
replica = sentinels.slave_for("cache")
assert not replica.info()["group_cache"]["owns"]
assert replica.get("sentinel") == replica.set("sentinel", "eve", nx=True, get=True) == b"ann"
os.kill(first, signal.SIGKILL)
until(lambda: owner() not in (None, first))
assert client.set("sentinel", "bob", get=True) == b"ann"
print("redis-py followed the owner")
