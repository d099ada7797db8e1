"""Times a group's next view, without counting the time that the driver takes to connect to one server after another."""

import threading
import time
from contextlib import suppress
from queue import Empty, SimpleQueue

import redis

from ..plans import Group
from .fleet import Fleet

EVERY_S = 0.05


class Lookout:
    """Connects to all the servers at once, and asks them nothing until `first_view`."""

    def __init__(self, fleet: Fleet, group: Group, servers: set[str]):
        self._fleet, self._group = fleet, group
        self._asking, self._over = threading.Event(), threading.Event()
        self._sightings: SimpleQueue[float] = SimpleQueue()
        for server in servers:
            threading.Thread(target=self._watch, args=(server,), daemon=True).start()

    def first_view(self, deadline: float) -> float | None:
        """When a server first said that it had one, if that was by the deadline."""
        self._asking.set()
        try:
            seen = self._sightings.get(timeout=max(deadline - time.monotonic(), 0))
            return seen if seen <= deadline else None
        except Empty:
            return None
        finally:
            self._over.set()

    def _watch(self, server: str) -> None:
        with self._fleet.asker(server) as client:
            with suppress(redis.RedisError):
                client.ping()
            self._asking.wait()
            while not self._fleet.view_size_at(client, self._group):
                if self._over.wait(EVERY_S):
                    return
            self._sightings.put(time.monotonic())
