"""A fleet of caches, and buyers of its seats."""

import contextlib
import re
from collections.abc import Iterable
from functools import partial
from typing import Self

from .fleet import Fleet, Said
from .machines import Name, Names, each
from .play import show
from .resp import Err
from .waits import need, now, sleep, spawn, until, wait_for


class Cache(Fleet):
    program = "viewsync-cache"

    def backup(self, *words: str) -> Said:
        return self.tool("backup", *words, program=self.program)

    def restore(self, *words: str) -> Said:
        return self.tool("restore", *words, program=self.program)

    def infos(self, name: Name) -> dict[str, dict[str, str]]:
        """What `INFO` says of each group."""
        found = re.findall(r"^group_([^:]+):(\S+)", self.ask(name, "INFO", timeout=2), re.MULTILINE)
        return {group: dict(re.findall(r"([^,=]+)=([^,]*)", line)) for group, line in found}

    def info(self, name: Name, group: str = "seats") -> dict[str, str]:
        return self.infos(name).get(group, {})

    def is_whole(self, names: Names) -> bool:
        """Whether each of these says that all of its groups serve, with just so many members."""
        infos = list(map(self.infos, each(names)))
        wanted = {"state": "serving", "members": str(len(infos))}
        return all(groups and all(wanted.items() <= it.items() for it in groups.values()) for groups in infos)

    def owner(self, group: str = "seats", among: Names | None = None) -> Name:
        def owners() -> list[Name]:
            asked = each(self.procs if among is None else among)
            return next(([it] for it in asked if self.get(it, f"/owner/{group}") == 200), [])

        return wait_for(owners, 20, f"{group} has no owner")[0]

    def owner_first(self) -> list[Name]:
        owner = self.owner()
        return sorted(self.names, key=lambda it: it != owner)

    def halted(self, group: str) -> str:
        """Waits until the group is whole and halted, and has an owner to take a refill. Returns its epoch."""
        status = self.whole(group, "halted")
        wait_for(lambda: any(self.info(it, group).get("owns") == "1" for it in self.procs), 10, f"{group} has no owner")
        return status["view"]["epoch"]

    def serves(self, name: Name, seconds: float, key: str = "probe") -> bool:
        return bool(until(lambda: self.ask(name, "SET", key, "x", timeout=4) == "OK", seconds))

    def sell(self, name: Name, buyer: str, seats: Iterable[int] = range(100), *more: object, timeout: float = 12) -> int:
        """How many of these seats were confirmed to this buyer."""
        return self.many(name, [("SET", f"seat:{it}", buyer, "NX", *more) for it in seats], timeout).count("OK")

    def refill_and_resume(self, name: Name, group: str) -> None:
        """The manual's steps after an order, if the group is halted. The refill is empty."""
        wait_for(lambda: self.status(group)["health"] in ("ok", "degraded", "halted"), 20, "no primary after the order")
        sleep(1)  # A group that will halt may not have done so yet.
        if (status := self.status(group))["health"] == "halted":
            for command in ("REFILL", group, status["view"]["epoch"]), ("RESUME", group, "EPOCH", status["view"]["epoch"]):
                # After an adoption, a group takes no order until the directory has heard from every group.
                send = partial(self.client(name, operator=True), *command)
                reply = wait_for(lambda: "yet to be told" not in (it := send()) and it, 20, "it is not told its keys")  # noqa: B023
                need(reply == "OK", f"{command[0]} got {reply}")
        need(self.serves(name, 10), "the group does not serve after RESUME")

    def keys_after_force(self, group: str, name: Name) -> object:
        """Runs the `force` that `status` asks for, and returns how many keys the group then has."""
        self.tool("force", group, "--yes")
        client = self.client(name, operator=True)
        until(lambda: isinstance(client("DBSIZE"), int), 10)
        return client("DBSIZE")

    def exits(self) -> dict[Name, int]:
        return {name: it.returncode for name, it in self.procs.items() if it.poll() is not None}

    def cap_memory(self, mib: int = 3000) -> Self:
        """From now on, a server that takes more is killed."""

        def watch() -> None:
            while True:
                for name, process in list(self.procs.items()):
                    with contextlib.suppress(OSError, KeyError):
                        if self.memory_mib(name) > mib:
                            show(f"{name} is killed for taking over {mib} MiB", self.log(name)[-3:])
                            process.kill()
                sleep(0.02)

        spawn(watch)
        return self


class Buyer:
    """Claims a new seat through one server every 10 ms, and notes its seats, its longest wait and its errors."""

    def __init__(self, cache: Cache, name: Name, prefix: str = "seat:"):
        self.errors: list[str] = []
        self.bought: list[str] = []
        self._longest, self._is_stopping = 0.0, False
        self._asked_at: float | None = None
        self._client, self._prefix = cache.client(name, 100), f"{prefix}{name}:"
        self._thread = spawn(self._buy)

    def _buy(self) -> None:
        number = 0
        while not self._is_stopping:
            number, self._asked_at = number + 1, self._asked_at or now()
            try:
                reply = self._client("SET", f"{self._prefix}{number}", "ann", "NX", "GET")
            except OSError as why:
                return self.errors.append(type(why).__name__)
            if isinstance(reply, Err):
                self.errors.append(reply.split()[0])
            else:
                self.bought.append(f"{self._prefix}{number}")
                self._longest, self._asked_at = max(self._longest, now() - self._asked_at), None
            sleep(0.01)

    def stop(self) -> float:
        """Gives the longest time for which it could buy nothing."""
        self._is_stopping = True
        self._thread.join(1)
        return max(self._longest, now() - (self._asked_at or now()))
