"""A fleet of sidecars, and the clients of docs/sidecar.md."""

import contextlib
import json
import threading
from collections.abc import Callable, Sequence
from typing import Any

from .fleet import Fleet
from .machines import Name, each
from .resp import Client, Err
from .servers import label
from .waits import need, now, sleep, spawn, wait_for


class Member:
    """The loop of docs/sidecar.md. Its state is the count of messages.

    `batch` is the time that it takes over each reply, and `capture` the time that it takes to copy its state.
    It hangs while `reading` is clear.
    """

    def __init__(self, fleet: Fleet, name: Name, group: str = "g", *, batch: float = 0, options: Sequence[str] = ()):
        self.fleet, self.server, self.group, self.batch, self.capture = fleet, name, group, batch, 0.0
        self.client = wait_for(lambda: fleet.client(name, None), 10, f"no sidecar at {name}")
        need(self.client("JOIN", group, *options) == "OK", f"cannot join at {name}")
        self.view: str | None = None
        self.origin: str | None = None
        self.members: list[str] = []
        self.state: Any = self.empty()
        self.log: list[tuple[float, str]] = []  # when each event came, but for messages, and its kind
        self.on_message: Callable[[str], object] = lambda payload: None
        self.reading = threading.Event()
        self.reading.set()
        spawn(self._follow)

    def seen(self, kind: str) -> int:
        return sum(it == kind for _, it in self.log)

    def empty(self) -> Any:
        return 0

    def take(self, payload: str) -> None:
        self.state += 1

    def give_snapshot(self, number: int) -> None:
        sleep(self.capture)
        self.client("SNAPSHOT", self.group, number, "PART", json.dumps(self.state))
        self.client("SNAPSHOT", self.group, number, "END", 1)

    def _follow(self) -> None:
        try:
            while not isinstance(events := self.client("NEXT", self.group), Err):
                self.reading.wait()
                if self.batch:
                    sleep(self.batch)
                for event in events:
                    self._apply(*event)
        except OSError:
            self.view, self.members = None, []

    def _apply(self, kind: str, *rest: Any) -> None:
        if kind in ("message", "replay"):
            self.take(rest[1])
            self.on_message(rest[1])
            return
        if kind == "view":
            self.members = [it.split("/")[0] for it in rest[3]]
            self.view, self.origin = rest[0], rest[2]
        elif kind == "excluded":
            self.view, self.members = None, []
        elif kind == "reset":
            self.state = self.empty()
        elif kind == "snapshot-part":
            self.state = json.loads(rest[0])
        elif kind == "snapshot-wanted":
            self.give_snapshot(rest[0])
        elif kind == "request":
            self.client("REPLY", self.group, rest[0], rest[2])
        self.log.append((now(), kind))


class Recorder(Member):
    """Its state is the list of messages."""

    def empty(self) -> Any:
        return []

    def take(self, payload: str) -> None:
        self.state.append(payload)


class Sender:
    """Sends its clock's reading `rate` times a second while it is `on`, and records (sent, answered, reply)."""

    def __init__(self, fleet: Fleet, name: Name, rate: float, options: Sequence[str] = ()):
        self.sent: list[float] = []
        self.replies: list[tuple[float, float, Any]] = []
        self.on, self._client = True, fleet.client(name, None)
        spawn(self._send, rate, options)
        spawn(self._collect)

    def _send(self, rate: float, options: Sequence[str]) -> None:
        with contextlib.suppress(OSError):
            while self.on:
                self.sent.append(now())
                self._client.send("SEND", "g", now(), *options)
                sleep(1 / rate)

    def _collect(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                reply = self._client.read()
                self.replies.append((self.sent[len(self.replies)], now(), reply))


class Sidecars(Fleet):
    """Clients come by a Unix socket, so no fault of a link touches them. Those of a secure fleet come by TLS."""

    program = "viewsync"

    def _options(self, name: Name) -> list[str]:
        return [*super()._options(name), "--socket", f"{label(name)}.sock"]

    def _connect(self, name: Name, timeout: float | None) -> Client:
        return super()._connect(name, timeout) if self.is_secure else Client(f"{self.home}/{label(name)}.sock", timeout)

    def begin(self, options: Sequence[str] = (), kind: type[Member] = Member) -> dict[Name, Member]:
        """Starts the servers, joins a client for each place on each roster, and starts the groups. Returns the clients of `g`."""
        self.start(self.names)
        joined = {group: {it: kind(self, it, group, options=options) for it in each(roster)} for group, (roster, _) in self.groups.items()}
        self.init()
        wait_for(lambda: all(len(it.members) == len(group) for group in joined.values() for it in group.values()), 20, "no first view", 0.005)
        return joined["g"]
