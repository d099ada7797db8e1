"""Stock redis-py connections, with TLS, the token, and no retries."""

import asyncio
import sys
from collections import deque
from pathlib import Path

from redis import ResponseError, exceptions
from redis.asyncio.connection import SSLConnection
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

PORT = 7000
BROKEN = (exceptions.ConnectionError, exceptions.TimeoutError, OSError)


def options(folder: Path, host: str) -> dict:
    return {
        "host": host,
        "port": PORT,
        "password": (folder / "client.token").read_text().strip(),
        "ssl_ca_certs": str(folder / "certs/ca.pem"),
    }


async def connect(folder: Path, host: str, protocol: int) -> SSLConnection:
    """Waits for the server to listen."""
    link = SSLConnection(
        **options(folder, host),
        protocol=protocol,
        socket_timeout=None,
        socket_connect_timeout=None,
        retry=Retry(NoBackoff(), 0),
    )
    while True:
        try:
            await link.connect()
            return link
        except BROKEN:
            await asyncio.sleep(0.05)


async def send(link: SSLConnection, *command) -> None:
    if not link.is_connected:  # or redis-py would quietly dial again
        raise exceptions.ConnectionError("closed")
    await link.send_command(*command, check_health=False)


async def receive(link: SSLConnection):
    """The next reply. An error from the server is returned, not raised."""
    try:
        return await link.read_response(disconnect_on_error=False)
    except ResponseError as error:
        return error
    except exceptions.BusyLoadingError as error:
        return ResponseError(f"LOADING {error}")


def code(error: ResponseError) -> str:
    """The error's first word, which redis-py strips from the ones that it knows."""
    known = {exceptions.ClusterDownError: "CLUSTERDOWN", exceptions.OutOfMemoryError: "OOM"}
    return known.get(type(error)) or str(error).split()[0]


class Pipeline:
    """Sends without waiting for replies, so that requests keep arriving at a server that is paused.

    Each `on_reply` is called once: with the reply, or with `LOST` if the connection broke first.
    """

    LOST = object()

    def __init__(self, link: SSLConnection):
        self._link = link
        self._waiting = deque()
        self.broken = False
        self._reader = asyncio.create_task(self._read())

    def __len__(self) -> int:
        return len(self._waiting)

    async def call(self, command, on_reply) -> None:
        if self.broken:
            return on_reply(self.LOST)
        self._waiting.append(on_reply)
        try:
            await send(self._link, *command)
        except BROKEN:
            self._break()

    async def close(self) -> None:
        self._reader.cancel()
        await self._link.disconnect(nowait=True)

    async def _read(self) -> None:
        try:
            while not self.broken:
                reply = await receive(self._link)
                if not self.broken:
                    self._waiting.popleft()(reply)
        except BROKEN:
            self._break()
            await self._link.disconnect(nowait=True)

    def _break(self) -> None:
        self.broken = True
        while self._waiting:
            self._waiting.popleft()(self.LOST)


async def orders():
    """The driver's orders, one to a line of standard input."""
    lines = asyncio.StreamReader()
    loop = asyncio.get_running_loop()
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        yield line.decode().split()
