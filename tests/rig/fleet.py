"""A fleet as its operator and its clients see it."""

import contextlib
import json
import os
import ssl
import subprocess
from collections.abc import Iterable
from typing import Any, NamedTuple, Self

from .machines import Name, Names, each
from .play import BIN, show
from .resp import Client, Command, Err
from .servers import Servers
from .waits import need, sleep, until, wait_for

Status = dict[str, Any]


class Said(NamedTuple):
    code: int
    words: str


class Fleet(Servers):
    _last_shown: tuple[object, ...] = ()

    def popen(self, program: str, *words: str) -> subprocess.Popen[str]:
        pipes: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen([BIN / program, *words], cwd=self.home, text=True, **pipes)

    def _run(self, program: str, *words: str) -> Said:
        process = self.popen(program, *words)
        output = process.communicate(timeout=100)[0]
        return Said(process.returncode, output)

    def tool(self, *words: str, program: str = "viewsync") -> Said:
        """Runs an operator's command, and prints what it said, unless that only repeats the last."""
        said = self._run(program, *words)
        if (words, said) != self._last_shown:
            self._last_shown = words, said
            show(f"$ {program} {' '.join(words)} [exit {said.code}]", [it for it in said.words.splitlines() if it.strip()], 30)
        return said

    def insist(self, *words: str, seconds: float = 20, step: float = 0.05) -> None:
        """Repeats an operator's command until it succeeds."""
        wait_for(lambda: self.tool(*words).code == 0, seconds, f"`{' '.join(words)}` keeps failing", step)

    def statuses(self) -> dict[str, Status]:
        words = self._run("viewsync", "status", "--json").words
        return {it["group"]: it for it in json.JSONDecoder().raw_decode(words[words.index("{") :])[0]["groups"]}

    def status(self, group: str) -> Status:
        return self.statuses().get(group, {})

    def summary(self) -> str:
        """The first group's line in `status`."""
        return " ".join(self._run("viewsync", "status").words.splitlines()[1].split())

    def init(self) -> None:
        self.insist("init", seconds=40)

    def up(self, health: str = "ok") -> Self:
        """Starts the servers, runs `init`, and waits until every group is whole."""
        self.start(self.names)
        self.init()

        def is_done() -> bool:
            statuses = self.statuses()
            return all(_is_whole(statuses.get(it, {}), health) for it in self.groups)

        wait_for(is_done, 30, f"the groups are not whole and {health}")
        if os.environ.get("MANAGED"):
            need(self.tool("adopt", "--yes").code == 0, "adopt fails")
        sleep(0.5)  # Servers go on to write their notes and to compare their records, and no command shows when that is over.
        return self

    def whole(self, group: str, health: str = "ok", seconds: float = 30) -> Status:
        """Waits until the group's whole roster is in its view."""
        return wait_for(lambda: it if _is_whole(it := self.status(group), health) else None, seconds, f"{group} is not whole and {health}")

    def well(self, seconds: float = 30) -> None:
        """Waits until `status` finds no fault."""
        wait_for(lambda: self._run("viewsync", "status").code == 0, seconds, "`status` keeps finding a fault")

    def needs_force(self, group: str) -> None:
        """Waits until `status` has a `force` to offer."""
        wait_for(lambda: "force" in ((self.status(group).get("remedy") or {}).get("command") or ""), 20, "status offers no force")

    def ready(self, names: Names, seconds: float = 30) -> None:
        wait_for(lambda: all(self.get(it, "/readyz") == 200 for it in each(names)), seconds, "a server is not ready")

    def has_members(self, group: str, count: int, seconds: float = 30, must: bool = True) -> bool:
        def test() -> bool:
            it = self.status(group)
            return it["health"] in ("ok", "degraded", "halted") and bool(it["view"]) and len(it["view"]["members"]) == count

        has = bool(until(test, seconds))
        need(has or not must, f"{group} has no view of {count}")
        return has

    def _connect(self, name: Name, timeout: float | None) -> Client:
        tls = ssl.create_default_context(cafile=self.home / "certs/ca.pem") if self.is_secure else None
        return Client(self.address(name), timeout, tls)

    def client(self, name: Name, timeout: float | None = 30, *, operator: bool = False) -> Client:
        client = self._connect(name, timeout)
        if operator:
            client("AUTH", "operator", self.token or "none")
        elif self.token:
            need(client("AUTH", self.token) == "OK", "cannot log in")
        return client

    def many(self, name: Name, commands: Iterable[Command], timeout: float = 12) -> list[Any]:
        """On a new connection, a hundred at a time. If that breaks, the commands that are left get an Err."""
        listed, replies = list(commands), []
        try:
            with contextlib.closing(self.client(name, timeout)) as client:
                for at in range(0, len(listed), 100):
                    client.send_all(part := listed[at : at + 100])
                    for _ in part:
                        replies.append(client.read())
        except OSError as error:
            replies += [Err(f"BROKEN {error}")] * (len(listed) - len(replies))
        return replies

    def ask(self, name: Name, *command: object, timeout: float = 12) -> Any:
        return self.many(name, [command], timeout)[0]


def _is_whole(status: Status, health: str) -> bool:
    return status.get("health") == health and bool(status["view"]) and len(status["view"]["members"]) == len(status["roster"])
