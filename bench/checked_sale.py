"""A buyer at every server of `managed-fleet`. They race for the newest seats, and now and then try an old one.

Every answer names the seat's holder, so a seat that is sold twice or lost has two holders by the end.
"""
import asyncio
import itertools
import random
import ssl
import time
from collections import Counter, defaultdict
from pathlib import Path

from real_fleet import CLIENT_PORT, Fleet

EVENTS = range(3000)
ZIPF = list(itertools.accumulate(1 / (it + 1) for it in EVENTS))
# Longer than a server holds any request.
ANSWER_WITHIN_S = 30


class Refused(Exception):
    """An error reply, by its first word."""


async def read_reply(reader: asyncio.StreamReader) -> str | None:
    line = (await reader.readuntil(b"\r\n")).decode().strip()
    if line.startswith("-"):
        raise Refused(line[1:].split()[0])
    if line == "$-1":
        return None
    return (await reader.readuntil(b"\r\n")).decode().strip() if line.startswith("$") else line[1:]


class Sale:
    def __init__(self, fleet: Fleet, rate: float) -> None:
        self.fleet, self.rate, self.is_open = fleet, rate, False
        self.holders: dict[str, set[str | None]] = defaultdict(set)
        self.claims: Counter[int] = Counter()
        self.waits: list[float] = []
        self.errors: Counter[str] = Counter()
        self.buyers: list[asyncio.Task[None]] = []
        self.tls = ssl.create_default_context(cafile="certs/ca.pem")

    def open(self) -> None:
        self.is_open = True
        self.buyers = [asyncio.create_task(self.buy_at(it)) for it in self.fleet.names]

    async def close(self) -> None:
        self.is_open = False
        await asyncio.gather(*self.buyers)

    async def connect(self, server: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        async with asyncio.timeout(5):
            reader, writer = await asyncio.open_connection(self.fleet.hosts[server], CLIENT_PORT, ssl=self.tls)
            writer.write(f"AUTH {Path('client.token').read_text().strip()}\r\n".encode())
            await read_reply(reader)
        return reader, writer

    async def buy_at(self, server: str) -> None:
        while self.is_open:
            await asyncio.sleep(random.random())
            if not (life := self.fleet.running.get(server)):
                continue
            try:
                reader, writer = await self.connect(server)
            except (OSError, EOFError):
                continue
            try:
                while self.is_open and self.fleet.running.get(server) is life:
                    await self.claim(reader, writer)
                    await asyncio.sleep(random.uniform(0, 2 / self.rate))
            except (OSError, EOFError):
                if self.fleet.running.get(server) is life:
                    self.errors["BROKEN"] += 1
            writer.transport.abort()

    async def claim(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        event = random.choices(EVENTS, cum_weights=ZIPF)[0]
        self.claims[event] += 1
        number, began = self.claims[event], time.monotonic()
        seat = f"seat:{{event{event}}}:{random.randrange(number // 3 + 1) if number % 10 == 0 else number // 3}"
        writer.write(f"SET {seat} buyer{number} NX GET\r\n".encode())
        try:
            async with asyncio.timeout(ANSWER_WITHIN_S):
                holder = await read_reply(reader)
            self.holders[seat].add(holder or f"buyer{number}")
        except Refused as why:
            self.errors[str(why)] += 1
        self.waits.append(time.monotonic() - began)

    async def read_back(self) -> None:
        async def read(server: str, seats: list[str]) -> None:
            reader, writer = await self.connect(server)
            writer.write("".join(f"GET {it}\r\n" for it in seats).encode())
            for seat in seats:
                try:
                    self.holders[seat].add(await read_reply(reader))
                except Refused as why:
                    self.errors[str(why)] += 1
                    self.holders[seat].add(None)
            writer.close()

        seats, servers = list(self.holders), random.sample(list(self.fleet.running), 16)
        await asyncio.gather(*(read(it, seats[n :: len(servers)]) for n, it in enumerate(servers)))

    def wrong(self) -> list[str]:
        return [seat for seat, holders in self.holders.items() if len(holders) > 1]

    def take_figures(self) -> str:
        """Those since the last call. Errors at a server that has lost power do not count."""
        waits, errors = sorted(self.waits), self.errors
        self.waits, self.errors = [], Counter()
        figures = "".join(f" {1000 * waits[int(it * (len(waits) - 1))]:.0f}" for it in (0.5, 0.99, 1)) if waits else ""
        return f"{len(waits):7}{figures}{''.join(f' {kind}={count}' for kind, count in errors.items())}"
