"""The cache's clients: a stream of requests to each server, all contending for the same few keys.

A key is `GROUP:KIND:N`. N follows the clock, so that clients agree on what is hot without talking,
and each key's history is short. Each buyer also has *cold* keys of its own. A hot key heals at its next
write, so only a cold one shows a write that one member has quietly undone.
"""

import asyncio
import heapq
import itertools
import os
import random
import sys
from collections.abc import Callable
from contextlib import suppress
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
# What is done to a cold key, and how many seconds after the answer to the step before.
COLD_LIFE = (("SET", 0), ("SET", 0), ("GET", 0.7), ("GET", 10))
FIRST_COLD_READ = 2
SEAT_SHARE = 1 / 8  # seats that go on sale in each group, for each request to one server
COLD_SHARE = 1 / 20  # new cold keys, for each of the other requests
COLD_AT_ONCE = 20  # keys that are being overwritten in a rush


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
        self.cold: list[tuple[float, str, int]] = []  # a heap: when which key is due for which step
        self.cold_is_due = asyncio.Event()
        self.overwriting = 0  # until when each cold key that has been overwritten is followed by another
        self.idle_until = 0.0

    async def may_buy(self) -> bool:
        """Waits for as long as the driver wants this server idle."""
        while self.buying and now() < self.idle_until:
            await asyncio.sleep(0.1)
        return self.buying

    async def run(self, rate: float, groups: list[str], protocol: int) -> None:
        while self.buying:
            pipeline = Pipeline(await connect(self.folder, self.host, protocol))
            connection = f"{self.server}.{next(self.connections)}"
            while await self.may_buy() and not pipeline.broken:
                if len(pipeline) < MOST_IN_FLIGHT:
                    command = request(self.random, self.random.choice(groups), next(self.names), rate * SEAT_SHARE)
                    await pipeline.call(command, self.on_reply(command, connection))
                await asyncio.sleep(self.random.expovariate(rate / CONNECTIONS))

    async def make_cold_keys(self, rate: float, groups: list[str]) -> None:
        while self.buying:
            self.new_cold_key(self.random.choice(groups))
            await asyncio.sleep(self.random.expovariate(rate * COLD_SHARE))

    def overwrite(self, group: str, seconds: float) -> None:
        """A rush of cold keys, as fast as they are answered, so that every owner has writes in flight."""
        self.overwriting = now() + seconds * SECOND
        for _ in range(COLD_AT_ONCE):
            self.new_cold_key(group)

    def new_cold_key(self, group: str) -> None:
        self.plan_cold(f"{group}:cold:{next(self.names)}", 0)

    def plan_cold(self, key: str, step: int) -> None:
        if step < len(COLD_LIFE):
            heapq.heappush(self.cold, (now() + COLD_LIFE[step][1] * SECOND, key, step))
            self.cold_is_due.set()

    async def run_cold(self) -> None:
        while self.buying:
            pipeline = Pipeline(await connect(self.folder, self.host, 2))
            connection = f"{self.server}.cold{next(self.connections)}"
            while await self.may_buy() and not pipeline.broken:
                if self.cold and self.cold[0][0] <= now() and len(pipeline) < MOST_IN_FLIGHT:
                    await self.take_cold_step(pipeline, connection)
                    continue
                self.cold_is_due.clear()
                with suppress(TimeoutError):
                    await asyncio.wait_for(self.cold_is_due.wait(), 0.1)

    async def take_cold_step(self, pipeline: Pipeline, connection: str) -> None:
        _, key, step = heapq.heappop(self.cold)
        verb = COLD_LIFE[step][0]
        command = [verb, key, *[next(self.names), "EX", KEEP_S] * (verb == "SET")]
        record = self.on_reply(command, connection)

        def on_reply(reply):
            record(reply)
            self.plan_cold(key, step + 1)
            if step == 1 and now() < self.overwriting:
                self.new_cold_key(key.partition(":")[0])

        await pipeline.call(command, on_reply)

    async def rush(self, rate: float, group: str, seconds: float, deadline_ms: int) -> None:
        """One more connection, which sends whether or not it is answered."""
        pipeline = Pipeline(await connect(self.folder, self.host, self.random.choice((2, 3))))
        connection, began = f"{self.server}.rush{next(self.connections)}", now()
        if deadline_ms:
            connection += ".deadline"
            await pipeline.call(["CLIENT", "DEADLINE", deadline_ms], lambda _: None)
        for n in range(int(RUSH_RATE * seconds)):
            if now() < began + n * SECOND / RUSH_RATE:
                await asyncio.sleep(RUSH_TURN_S)
            elif n % 100 == 0:  # even when behind, the other connections must be heard
                await asyncio.sleep(0)
            command = request(self.random, group, next(self.names), rate * SEAT_SHARE)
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


async def serve(buyers: Buyers, rate: float, groups: list[str], **errands: Callable) -> None:
    """Buys, and obeys the driver, which may also start those errands by their names."""
    async with asyncio.TaskGroup() as tasks:
        for n in range(CONNECTIONS):
            tasks.create_task(buyers.run(rate, groups, 2 + n % 2))
        tasks.create_task(buyers.make_cold_keys(rate, groups))
        tasks.create_task(buyers.run_cold())
        async for order in orders():
            if order == ["end"]:
                os._exit(0)
            if order[0] == "overwrite":
                buyers.overwrite(order[1], float(order[2]))
                continue
            if order[0] == "idle":
                buyers.idle_until = now() + float(order[1]) * SECOND
                continue
            if order[0] in errands:
                tasks.create_task(errands[order[0]](buyers, *order[1:]))
                continue
            if order[0] == "rush":
                await buyers.rush(rate, order[1], float(order[2]), int(order[3]))
            else:
                buyers.buying = False
                while buyers.in_flight:
                    await asyncio.sleep(0.02)
            print("drained", flush=True)


async def main(folder: str, server: str, host: str, rate: str, seed: str, *groups: str) -> None:
    await serve(Buyers(Path(folder), server, host, seed), float(rate), list(groups))


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
