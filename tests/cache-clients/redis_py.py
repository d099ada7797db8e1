"""redis-py against three cache servers on consecutive ports, with its defaults and with RESP2."""

import os
import sys

import redis

for options in ({}, {"protocol": 2}):
    a, b, c = (redis.Redis(port=int(sys.argv[1]) + n, **options) for n in range(3))
    assert a.ping()
    assert a.set("py:seat", "ann", nx=True) is True
    assert b.set("py:seat", "bob", nx=True) is None
    assert c.set("py:seat", "ann", nx=True, get=True) == b"ann"
    assert a.set("py:session", b"\0\r\n\xff", ex=600)
    assert 0 < b.ttl("py:session") <= 600
    assert c.mget("py:seat", "py:none", "py:session") == [b"ann", None, b"\0\r\n\xff"]
    assert a.expire("py:seat", 60) and b.exists("py:seat", "py:none") == 1

    pipeline = c.pipeline(transaction=False)
    for _ in range(100):
        pipeline.incr("py:count")
    assert pipeline.execute() == list(range(1, 101))

    # The default pipeline is a transaction.
    assert c.pipeline().decr("py:count").get("py:count").execute() == [99, b"99"]

    try:
        a.incr("py:seat")
        sys.exit("INCR of a name succeeded")
    except redis.ResponseError:
        pass
    assert a.delete("py:seat", "py:session", "py:count") == 3
    info = a.info()
    assert info["group_cache"]["state"] == "serving"
    os.kill(info["process_id"], 0)
