"""Buyers whose replies show whether a cache is linearizable, with no search."""

import itertools
import random
from bisect import bisect_left
from collections.abc import Sequence
from typing import Any, NamedTuple

from .cache import Cache
from .machines import Name
from .resp import Err
from .waits import now, sleep, spawn


class Call(NamedTuple):
    event: str
    kind: str
    buyer: str
    seat: str
    began: float
    ended: float
    reply: Any


class OnSale:
    """Each server's buyer pipelines claims of contested seats, orders that are told their place in a list, and reads of its length."""

    def __init__(self, cache: Cache, names: Sequence[Name], events: Sequence[str]):
        self.calls: list[Call] = []
        self._cache, self._events, self._numbers, self._is_over = cache, events, itertools.count(), False
        self._threads = [spawn(self._buy, it) for it in names]

    def _buy(self, name: Name) -> None:
        while not self._is_over:
            asked: list[tuple[str, str, str, str]] = []
            try:
                client = self._cache.client(name, 15)
                while not self._is_over:
                    for number in itertools.islice(self._numbers, 4):
                        event, kind = random.choice(self._events), random.choice(["claim", "order", "count"])
                        asked.append((event, kind, f"{name}:{number}", f"seat:{{{event}}}:{number // 60}"))
                    began = now()
                    client.send_all(map(_command, asked))
                    while asked:
                        reply = client.read()
                        self.calls.append(Call(*asked.pop(0), began, now(), reply))
                    sleep(0.004)
            except OSError:
                self.calls += [Call(*it, 0, 0, Err("INDOUBT")) for it in asked]
                sleep(0.05)

    def stop(self) -> None:
        self._is_over = True
        for it in self._threads:
            it.join()

    def errors(self) -> list[str]:
        return [it.reply for it in self.calls if isinstance(it.reply, Err)]

    def faults(self, name: Name) -> list[str]:
        """What does not fit the seats and the lists that this server now shows."""
        client, faults = self._cache.client(name), []
        seats = sorted({it.seat for it in self.calls if it.kind == "claim"})
        holders = dict(zip(seats, client.many(("GET", it) for it in seats), strict=True))
        for event in self._events:
            orders = client("LRANGE", f"orders:{{{event}}}", 0, -1)
            places = {buyer: place for place, buyer in enumerate(orders, 1)}
            faults += [f"an order for {event} happened twice"] * (len(places) < len(orders))
            calls = [it for it in self.calls if it.event == event]
            # By the time that each reply had come, the list was known to be so long.
            known = sorted((it.ended, it.reply) for it in calls if it.kind != "claim" and isinstance(it.reply, int))
            lengths, own = [0, *itertools.accumulate((it[1] for it in known), max)], dict[str, int]()
            for it in calls:
                if isinstance(it.reply, Err):
                    is_right = it.reply.startswith("INDOUBT") or it.buyer not in (holders.get(it.seat), *[it.buyer] * (it.buyer in places))
                elif it.kind == "claim":
                    is_right = holders[it.seat] == (it.reply or it.buyer) and it.reply != it.buyer
                else:
                    server, found = it.buyer.split(":")[0], it.reply - (it.kind == "order")
                    is_right = len(orders) >= it.reply and found >= max(lengths[bisect_left(known, (it.began,))], own.get(server, 0))
                    is_right &= it.kind == "count" or places.get(it.buyer) == it.reply
                    own[server] = it.reply
                faults += [str(it)] * (not is_right)
        return faults


def _command(asked: tuple[str, str, str, str]) -> tuple[str, ...]:
    event, kind, buyer, seat = asked
    orders = f"orders:{{{event}}}"
    return {"claim": ("SET", seat, buyer, "NX", "GET"), "order": ("RPUSH", orders, buyer), "count": ("LLEN", orders)}[kind]
