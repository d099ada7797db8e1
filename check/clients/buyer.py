"""The cache's clients: a stream of requests to each server, all contending for the same few keys.

A key is `GROUP:KIND:N`. N follows the clock, so that clients agree on what is hot without talking,
and each key's history is short.
"""

import asyncio
import itertools
import os
import random
import sys
from pathlib import Path

import uvloop
from redis import ResponseError

from ..record import SECOND, Record, now
from .connection import Pipeline, code, connect, orders

CONNECTIONS = 3
MOST_IN_FLIGHT = 150
RUSH_RATE, RUSH_TURN_S = 4000, 0.02
HOLD_MS = 100
KEEP_S = 60  # keys expire, so that a server's memory has no cause to grow


def request(rng: random.Random, group: str, name: str, seats_per_s: float) -> list:
    """A command. `name` is unique, so that any value that is read names the write that made it."""
    t = now() / SECOND
    seat, lately = int(t * seats_per_s), int(t - rng.choice((0, 0, 0, 5, 15))) // 5
    old_seat = seat - int(rng.random() ** 3 * 20 * seats_per_s)
    hold = f"{group}:hold:{int(t * 2)}"
    choices = (
        (3, ["SET", f"{group}:seat:{seat}", name, "NX", "GET", "EX", KEEP_S]),
        (1, ["SET", f"{group}:seat:{old_seat}", name, "NX", "EX", KEEP_S]),
        (2, ["GET", f"{group}:seat:{old_seat}"]),
        (2, ["INCR", f"{group}:count:{lately}"]),
        (2, ["GET", f"{group}:count:{lately}"]),
        (1, ["SET", f"{group}:cell:{lately}", name, "EX", KEEP_S]),
        (2, ["GET", f"{group}:cell:{lately}"]),
        (0.3, ["SET", hold, name, "NX", "PX", HOLD_MS]),
        (1, ["GET", hold]),
    )
    return rng.choices([command for _, command in choices], [share for share, _ in choices])[0]


class Buyers:
    def __init__(self, folder: Path, server: str, host: str, seed: str):
        self.folder, self.server, self.host = folder, server, host
        self.record = Record(folder / "requests" / f"{server}.jsonl")
        self.random = random.Random(seed + server)
        self.names = (f"{server}.{n}" for n in itertools.count())
        self.connections = itertools.count()
        self.buying, self.in_flight = True, 0

    async def run(self, rate: float, groups: list[str], protocol: int) -> None:
        while self.buying:
            pipeline = Pipeline(await connect(self.folder, self.host, protocol))
            connection = f"{self.server}.{next(self.connections)}"
            while self.buying and not pipeline.broken:
                if len(pipeline) < MOST_IN_FLIGHT:
                    command = request(self.random, self.random.choice(groups), next(self.names), rate / 8)
                    await pipeline.call(command, self.on_reply(command, connection))
                await asyncio.sleep(self.random.expovariate(rate / CONNECTIONS))

    async def rush(self, rate: float, group: str, seconds: float) -> None:
        """One more connection, which sends whether or not it is answered."""
        pipeline = Pipeline(await connect(self.folder, self.host, self.random.choice((2, 3))))
        connection, began = f"{self.server}.rush{next(self.connections)}", now()
        for n in range(int(RUSH_RATE * seconds)):
            if now() < began + n * SECOND / RUSH_RATE:
                await asyncio.sleep(RUSH_TURN_S)
            elif n % 100 == 0:  # even when behind, the other connections must be heard
                await asyncio.sleep(0)
            command = request(self.random, group, next(self.names), rate / 8)
            await pipeline.call(command, self.on_reply(command, connection))
        while len(pipeline):
            await asyncio.sleep(RUSH_TURN_S)
        await pipeline.close()

    def on_reply(self, command: list, connection: str):
        began = now()
        self.in_flight += 1

        def on_reply(reply):
            if reply is Pipeline.LOST:
                result = {"error": "LOST"}
            elif isinstance(reply, ResponseError):
                result = {"error": code(reply), "text": str(reply)}
            else:
                result = {"reply": reply.decode() if isinstance(reply, bytes) else reply}
            where = {"server": self.server, "connection": connection}
            self.record.write("request", began=began, command=command, **where, **result)
            self.in_flight -= 1

        return on_reply


async def main(folder: str, server: str, host: str, rate: str, seed: str, *groups: str) -> None:
    buyers = Buyers(Path(folder), server, host, seed)
    async with asyncio.TaskGroup() as tasks:
        for n in range(CONNECTIONS):
            tasks.create_task(buyers.run(float(rate), list(groups), 2 + n % 2))
        async for order in orders():
            if order == ["end"]:
                os._exit(0)
            if order[0] == "rush":
                await buyers.rush(float(rate), order[1], float(order[2]))
            else:
                buyers.buying = False
                while buyers.in_flight:
                    await asyncio.sleep(0.02)
            print("drained", flush=True)


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
