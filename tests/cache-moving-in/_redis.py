"""A real Redis beside the cache."""

import os
import subprocess

from rig import Client, until, wait_for

SERVER = os.environ.get("REDIS_SERVER", "redis-server")


def start_redis(port, *options):
    subprocess.Popen([SERVER, "--port", str(port), "--save", "", "--dbfilename", f"{port}.rdb", *options], stdout=subprocess.DEVNULL)

    def connect():
        try:
            return Client(("127.0.0.1", port), 60)
        except OSError:
            return None

    client = wait_for(connect, 30, "Redis does not start")
    until(lambda: not client("PING").startswith("LOADING"), 30)
    return client
