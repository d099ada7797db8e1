"""Seats that are sold right up to a stop, and all read back after it. The buyers read only a sample."""

import itertools
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import redis

from ..plans import Group
from ..record import Record, now
from .fleet import Fleet

MOST_SEATS = 2000
_rounds = itertools.count()


@contextmanager
def selling(fleet: Fleet, record: Record, group: Group, server: str) -> Iterator[None]:
    """Sells through that server until it first fails. At the end the group must be serving again."""
    sold: dict[str, int] = {}
    prefix, over = f"{group.name}:sale:{next(_rounds)}", threading.Event()

    def sell() -> None:
        with suppress(redis.RedisError), fleet.redis(server) as client:
            while len(sold) < MOST_SEATS and not over.wait(0.002):
                if client.set(seat := f"{prefix}.{len(sold)}", seat, nx=True):
                    sold[seat] = now()

    seller = threading.Thread(target=sell, daemon=True)
    seller.start()
    yield
    over.set()
    seller.join()
    lost = sold
    with suppress(redis.RedisError), fleet.redis(server, decode_responses=True) as client:
        lost = {seat: t for seat, t in sold.items() if client.get(seat) != seat}
        client.delete(prefix, *sold)
    record.write("sales", group=group.name, sold=len(sold), lost=lost)
