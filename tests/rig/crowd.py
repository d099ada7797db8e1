"""Thousands of connections in a process of their own, and a PING that does not share its interpreter with them."""

import mmap
import os
import resource
import selectors
import struct
from collections.abc import Callable

from .fleet import Fleet
from .machines import Name
from .resp import Client
from .waits import Unequipped, now, sleep


def allow_files(count: int) -> None:
    """Call it before the servers start, since they inherit it."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if hard < count:
        raise Unequipped(f"{count} open files are needed")
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 20000), hard))


class Forked:
    """Runs `work(self)` in a child. Both can read and write `self[0]` to `self[7]`, which are numbers."""

    def __init__(self, work: Callable[["Forked"], object]):
        self._shared = mmap.mmap(-1, 64)
        if not os.fork():
            try:
                work(self)
            finally:
                os._exit(0)

    def __getitem__(self, at: int) -> float:
        return struct.unpack_from("d", self._shared, 8 * at)[0]

    def __setitem__(self, at: int, value: float) -> None:
        struct.pack_into("d", self._shared, 8 * at, value)


class Pinger(Forked):
    def __init__(self, fleet: Fleet, name: Name):
        def ping(it: Forked) -> None:
            client = fleet.client(name, None)
            while True:
                it[1] = now()
                client("PING")
                it[0], it[1] = max(it[0], now() - it[1]), 0
                sleep(0.005)

        super().__init__(ping)

    def longest(self) -> float:
        since = self[1]
        return max(self[0], now() - since if since else 0)


class Crowd(Forked):
    """Each connection is given to `begin`, and then reads all that it is sent, unless it is deaf."""

    OPEN, CLOSED, BYTES = range(3)

    def __init__(self, fleet: Fleet, name: Name, count: int, begin: Callable[[Client, int], object], is_deaf: bool = False):
        def attend(it: Forked) -> None:
            clients, readable, buffer = [], selectors.DefaultSelector(), bytearray(1 << 18)
            for number in range(count):
                clients.append(client := fleet.client(name))
                begin(client, number)
                readable.register(client.sock, selectors.EVENT_READ, client.sock)
            it[Crowd.OPEN] = count
            while is_deaf:
                sleep(1)
            while True:
                for key, _ in readable.select():
                    try:
                        size = key.data.recv_into(buffer)
                    except OSError:
                        size = 0
                    it[Crowd.BYTES] += size
                    if not size:
                        it[Crowd.CLOSED] += 1
                        readable.unregister(key.fileobj)

        super().__init__(attend)


def evictions(fleet: Fleet) -> int:
    return sum(len(fleet.log(it, "was dropped from the view")) for it in fleet.names)
