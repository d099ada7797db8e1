"""Buyers who wait for each answer on a connection of their own, so that a stall leaves many writes in doubt."""

import asyncio
from contextlib import aclosing

from ..record import SECOND, now
from .buyer import FIRST_COLD_READ, KEEP_S, Buyers
from .single import Single

LONG_HOLDS_MS = (1500, 6000, 15_000)  # some end during an owner's stall, and some outlast it
HOLD_KEY_S = 30  # for so long all clients contend for the same keys
HOLDS_PER_S, OVERWRITES_PER_S = 6, 1.5


async def hold(buyers: Buyers, group: str) -> None:
    connection = Single(buyers)
    while await buyers.may_buy():
        life = buyers.random.choice(LONG_HOLDS_MS)
        key = f"{group}:hold:{life}.{now() // (HOLD_KEY_S * SECOND)}"
        await connection.ask("SET", key, next(buyers.names), "NX", "GET", "PX", life)
        await asyncio.sleep(buyers.random.expovariate(HOLDS_PER_S))


async def _write_twice(buyers: Buyers, group: str, first: Single, second: Single) -> None:
    """Writes a cold key and, whatever the answer, at once writes it again on another connection."""
    key = f"{group}:cold:{next(buyers.names)}"
    for connection in (first, second):
        await connection.ask("SET", key, next(buyers.names), "EX", KEEP_S)
    buyers.plan_cold(key, FIRST_COLD_READ)


async def overwrite(buyers: Buyers, group: str) -> None:
    first, second = Single(buyers), Single(buyers)
    while await buyers.may_buy():
        await _write_twice(buyers, group, first, second)
        await asyncio.sleep(buyers.random.expovariate(OVERWRITES_PER_S))


async def overwrite_in_doubt(buyers: Buyers, group: str) -> None:
    """For an idle server whose owner has just stalled. Reads go first, and wait, and the writes queue behind them.

    So the writes are sent just before they are given up on, in a batch that a younger read keeps alive. The large
    read puts that batch behind another, whose place the second writes then take.
    """

    async def ask(after_s: float, *command: str) -> None:
        await asyncio.sleep(after_s)
        async with aclosing(Single(buyers)) as connection:
            await connection.ask(*command)

    async def write_twice(after_s: float) -> None:
        await asyncio.sleep(after_s)
        async with aclosing(Single(buyers)) as first, aclosing(Single(buyers)) as second:
            await _write_twice(buyers, group, first, second)

    reads = [ask(after_s, "GET", f"{group}:other") for after_s in (0, 0.1, 7.7)]
    large = ask(0.3, "MGET", *[f"{group}:{'x' * 8000}"] * 30)
    await asyncio.gather(*reads, large, *(write_twice(0.8) for _ in range(10)))
