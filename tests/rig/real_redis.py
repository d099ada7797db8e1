"""A real Redis beside the cache."""

import os
import shutil
import subprocess

from .resp import Client
from .waits import Unequipped, wait_for

URL = "redis://127.0.0.1:6390"


def start_redis(*options: str, port: int = 6390) -> Client:
    """Starts the program that REDIS_SERVER names, by default at `URL`."""
    if not (program := shutil.which(os.environ.get("REDIS_SERVER", "redis-server"))):
        raise Unequipped("no redis-server")
    subprocess.Popen([program, "--port", str(port), "--save", "", *options], stdout=subprocess.DEVNULL)

    def connect() -> Client | None:
        try:
            return client if (client := Client(("127.0.0.1", port), 60))("PING") == "PONG" else None
        except OSError:
            return None

    return wait_for(connect, 30, "Redis does not start")
