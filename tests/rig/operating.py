"""What the scripts about recovery share: buyers, an old disk, and an operator who does just what the commands print."""

import re
import shutil
import signal
from collections.abc import Iterable
from typing import Any, Self

from .machines import Name
from .managed import Managed
from .resp import Err
from .waits import need, until

CARRIES_ON = 'app.on_loss = "carry_on"'


class Operated(Managed):
    """`sales` is the system of record: the first confirmed buyer of each seat."""

    def __init__(self, *words: Any, **more: Any):
        super().__init__(*words, **more)
        self.sales: dict[str, str] = {}
        self.twice: set[str] = set()

    def do(self, *words: str) -> None:
        need(self.tool(*words).code == 0, f"{words[0]} fails")

    def buy(self, name: Name, buyer: str, seats: Iterable[str]) -> int:
        """Returns how many were confirmed, and notes those that had been sold before."""
        seats = list(seats)
        replies = self.many(name, [("SET", it, buyer, "NX") for it in seats], 3)
        sold = [it for it, reply in zip(seats, replies, strict=True) if reply == "OK"]
        self.twice |= {it for it in sold if self.sales.setdefault(it, buyer) != buyer}
        return len(sold)

    def keep_image(self, name: Name) -> None:
        """A copy of this server's disk, from while it was stopped."""
        self.kill(name)
        shutil.copytree(self.dirs[name], "image")
        self.start(name)
        self.whole(self.directory())
        self.well()

    def restore_image(self, name: Name) -> None:
        self.erase(name)
        shutil.copytree("image", self.dirs[name])

    def change_operators(self) -> None:
        """The next one has the same fleet file, and nothing that commands have noted beside it."""
        (self.home / "fleet.toml.roll").unlink(missing_ok=True)

    def overlook_a_newcomer(self, sold: list[str]) -> Self:
        """f joins, gets half of seats and sells these, unknown to a and d. Another operator recovers with just those, while f is frozen."""
        self.kill("ad")
        self.join("f", "c")
        self.do("split", "seats", "--into", "seats-2", "--roster", "f")
        need(self.buy("f", "ann", sold) == len(sold), "no sales")
        self.tell("f", signal.SIGSTOP)
        self.kill("bce")
        self.erase("bce")
        self.start("ad")
        self.change_operators()
        need(self.recover("--gone", "b,c,e", "--erased", seconds=60), "`recover` does not end")
        return self

    def refill_as_printed(self, words: str) -> list[str]:
        """Sends every sale to each group that `recover` has printed steps for, and resumes it. Returns those that were resumed."""
        resumed: list[str] = []
        for group, epoch, host, port in re.findall(r"REFILL (\S+) (\S+).*? -h (\S+) -p (\d+)", words, re.DOTALL):
            name = next(it for it in [*self.names, *self._seeds] if self.address(it) == (host, int(port)))
            replies = self.client(name, operator=True).pipe([("REFILL", group, epoch), *(("SET", *it) for it in self.sales.items())])
            errors = {it for it in replies if isinstance(it, Err) and not it.startswith("NOTHALTED") and (group in it.split() or " " not in it)}
            reply = errors or self.client(name, operator=True)("RESUME", group, "EPOCH", epoch)
            print(f"refilled {group} with {replies.count('OK') - 1} keys: {reply}")
            resumed += [group] * (reply == "OK")
        return resumed

    def recover(self, *words: str, seconds: float = 40) -> bool:
        """Repeats `recover` and its steps until it says that every group is serving."""

        def is_done() -> bool:
            said = self.tool("recover", "--yes", *words)
            self.refill_as_printed(said.words)
            return said.code == 0

        return bool(until(is_done, seconds, 1))

    def unserved(self, name: Name, keys: list[str], *words: str) -> int:
        """Follows `recover` to its end. Returns how many of these keys then cannot be read, or lack their sale."""
        is_recovered = self.recover(*words, seconds=60)

        def count() -> int:
            replies = self.many(name, [("GET", it) for it in keys], 15)
            return sum(isinstance(reply, Err) or reply != self.sales.get(key, reply) for key, reply in zip(keys, replies, strict=True))

        return len(keys) if not is_recovered else 0 if until(lambda: count() == 0, 20, 1) else count()

    def ending(self, names: str, keys: list[str], *words: str) -> tuple[bool, str]:
        """A script's last step. After the printed steps, each of these seats must have been sold just once, and a backup must work."""
        unserved = self.unserved(names[0], keys, *words)
        for name in names:
            self.buy(name, f"last buyer at {name}", keys)
        # A claim that got no answer may have taken a seat.
        unsold = sum(it is None or isinstance(it, Err) for it in self.many(names[0], [("GET", it) for it in keys]))
        verdicts = self.verdicts()
        said = f"{len(self.twice)} seats were sold twice. After the printed steps {unserved} are not served, and {unsold} unsold. {verdicts}"
        return bool(self.twice or unserved or unsold) or not verdicts.endswith(" 0"), said

    def verdicts(self) -> str:
        self.tool("moves")
        return f"`status` exits with {self.tool('status').code}, and `backup` with {self.backup('last-copy').code}"


def seats(prefix: str, first: int = 0) -> list[str]:
    return [f"{prefix}{it}" for it in range(first, first + 100)]
