"""The reports that bench/large-fleet's mocks make to a managed fleet's controller, each on a connection of its own.

A mock keeps no copy of the record. It acknowledges a version as soon as one real server, the model, has synced it.
"""

import asyncio
import gc
import random
from collections.abc import Callable
from functools import lru_cache
from typing import Any

import cbor2

FORMAT = cbor2.dumps(8)
LOOK, REPORT = 0, 5
REPORT_EVERY_S = 2


def envelope(kind: int, *fields: object) -> bytes:
    return FORMAT + cbor2.dumps(["bench", None, [kind, fields]])


@lru_cache
def count_after(offer: bytes) -> int:
    """Of the version that it leads to, or 0."""
    whole, entries = cbor2.loads(offer[len(FORMAT) :])[:2]
    return int(entries[-1][0][1] + 1 if entries else whole[1][0][1] if whole else 0)


class Reporters:
    def __init__(self, look: Callable[[], bytes], ports: list[tuple[str, int]]) -> None:
        """`look` asks the model what its disk holds. The controller is at one of the `ports`."""
        self.look, self.ports = look, ports
        self.disk: list[Any] = [None, None]

    async def wait_for_model(self, count: int) -> None:
        """Until it has a version that is so many entries long."""
        while not self.disk[1] or self.disk[1][1] < count:
            async with self.looking:
                if not self.disk[1] or self.disk[1][1] < count:
                    await asyncio.sleep(0.005)
                    self.disk = cbor2.loads(self.look()[len(FORMAT) :])

    async def connect(self, name: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        body = envelope(REPORT, name)
        head = f"POST /directory HTTP/1.1\r\nHost: localhost\r\nConnection: upgrade\r\nUpgrade: viewsync-reports\r\nContent-Length: {len(body)}"
        async with self.connecting:
            while True:
                port = self.ports[0]
                reader, writer = await asyncio.open_connection(*port)
                writer.write(f"{head}\r\nContent-Type: application/json\r\n\r\n".encode() + body)
                if b" 101 " in await reader.readuntil(b"\r\n\r\n"):
                    return reader, writer
                writer.close()
                self.ports.append(self.ports.pop(self.ports.index(port)))
                await asyncio.sleep(0.05)

    async def report(self, name: str, groups: dict[str, tuple[list[str], bytes]]) -> None:
        reader, writer = await self.connect(name)
        process, disk = random.getrandbits(64), self.disk

        def send(with_apps: bool) -> None:
            words = {group: [roster, True, True, 1, app if with_apps else None, 1] for group, (roster, app) in groups.items()}
            report = FORMAT + cbor2.dumps([process, disk, False, words, {}, [], disk[1], {}, []])
            writer.write(len(report).to_bytes(4) + report)

        async def repeat() -> None:
            await asyncio.sleep(REPORT_EVERY_S * random.random())
            while True:
                send(not self.is_adopted())
                await asyncio.sleep(REPORT_EVERY_S)

        send(True)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat())
            while True:
                offer = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
                if count := count_after(offer):
                    await self.wait_for_model(count)
                    disk = self.disk
                    send(not self.is_adopted())

    async def keep_reporting(self, name: str, groups: dict[str, tuple[list[str], bytes]]) -> None:
        while True:
            try:
                await self.report(name, groups)
            except* (OSError, EOFError):
                await asyncio.sleep(1)

    async def run(self, servers: dict[str, dict[str, tuple[list[str], bytes]]], is_adopted: Callable[[], bool]) -> None:
        """Each server is given with the roster and the `app` table of each of its groups."""
        self.looking, self.connecting, self.is_adopted = asyncio.Lock(), asyncio.Semaphore(32), is_adopted
        gc.disable()
        await self.wait_for_model(0)
        await asyncio.gather(*(self.keep_reporting(name, groups) for name, groups in servers.items()))
