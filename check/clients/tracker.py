"""Clients that cache free seats, with `CLIENT TRACKING`.

A seat is written only once, so no later write makes up for an invalidation that was missed.
"""

import asyncio
from collections import deque
from contextlib import suppress

from redis import ResponseError
from redis.asyncio.connection import SSLConnection

from ..record import SECOND, Record, now
from .buyer import Buyers
from .connection import BROKEN, connect, send

WAYS = ("GET", "BCAST", "script")
UNNAMED_READ = "return redis.call('GET', ARGV[1])"
READS_PER_S = 4
FURTHEST_S = 15  # how long before its sale a seat may be read, so that some copies live through a whole fault
RECONNECT_S = 0.3


class Tracker:
    def __init__(self, buyers: Buyers, record: Record, way: str, groups: list[str], seats_per_s: float):
        self._buyers, self._record, self._way = buyers, record, way
        self._groups, self._seats_per_s = groups, seats_per_s

    async def run(self) -> None:
        buyers = self._buyers
        while True:
            link = await connect(buyers.folder, buyers.host, 3)
            connection = f"{buyers.server}.{self._way}{next(buyers.connections)}"
            with suppress(ResponseError, *BROKEN):
                await self._track(link, connection)
            self._record.write("closed", connection=connection)
            await link.disconnect(nowait=True)
            await asyncio.sleep(RECONNECT_S)

    async def _track(self, link: SSLConnection, connection: str) -> None:
        async def invalidate(push: list) -> None:
            keys = push[1] and [key.decode() for key in push[1]]
            self._record.write("invalidated", connection=connection, keys=keys)

        link._parser.set_invalidation_push_handler(invalidate)  # as redis-py's own cache does
        prefixes = [word for group in self._groups for word in ("PREFIX", f"{group}:seat:")]
        await send(link, "CLIENT", "TRACKING", "ON", *["BCAST", *prefixes] * (self._way == "BCAST"))
        await link.read_response()
        asked: deque[dict] = deque()
        reader = asyncio.create_task(self._read_seats(link, asked))
        try:
            while True:
                try:
                    is_free = await link.read_response() is None
                except ResponseError:
                    is_free = False
                read = asked.popleft()
                if is_free:
                    self._record.write("cached", connection=connection, way=self._way, **read)
        finally:
            reader.cancel()

    async def _read_seats(self, link: SSLConnection, asked: deque[dict]) -> None:
        rng = self._buyers.random
        with suppress(*BROKEN):
            while await self._buyers.may_buy():
                group, sale = rng.choice(self._groups), now() / SECOND + rng.random() ** 3 * FURTHEST_S
                key = f"{group}:seat:{int(sale * self._seats_per_s)}"
                asked.append({"key": key, "began": now()})
                read = ["EVAL_RO", UNNAMED_READ, "1", f"{group}:other"] if self._way == "script" else ["GET"]
                await send(link, *read, key)
                await asyncio.sleep(rng.expovariate(READS_PER_S))
