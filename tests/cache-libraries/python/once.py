"""once.py command|transaction STOP|KILL: set up as docs/cache.md says, redis-py counts once when the owner fails."""

import functools
import subprocess
import sys
import uuid
from contextlib import suppress

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from servers import PORTS, until

kind, signal = sys.argv[1:]
sentinels = redis.Sentinel([("127.0.0.1", port) for port in PORTS], socket_timeout=2)
cache = sentinels.master_for("cache", retry=Retry(NoBackoff(), 0))
receipt = f"receipt:{uuid.uuid4()}"


@functools.cache
def fail_owner():
    subprocess.run(["tests/cache-libraries/fail-owner", signal], check=True)


def add_one(pipe):
    if not pipe.exists(receipt):
        count = int(pipe.get("once"))
        pipe.multi()
        pipe.set("once", count + 1).set(receipt, 1, ex=86400)
        fail_owner()


def count():
    with suppress(redis.RedisError):
        return cache.get("once")


cache.set("once", 0)
allowed = [b"0", b"1"]
with suppress(redis.RedisError):
    if kind == "command":
        fail_owner()
        cache.incr("once")
    else:
        cache.transaction(add_one, "once", receipt)
    allowed = [b"1"]
assert (found := until(count)) in allowed, found
print(f"redis-py's {kind} counted {int(found)} after {signal}")
