"""Which members may lack the effect of a command that they have acknowledged. No call is answered while one does.

A member in doubt warns the others before it acknowledges a command, so a stable send needs no second round.
It waits only so long for one that is silent. A sender whose send took that long may be that one, and so asks.
"""

import threading
import time
from contextlib import suppress

import redis
from msgspec import DecodeError, json

from .doubts import Question, Reply, replies
from .sidecar import Sidecar

WARNING_MS = 200  # well within the lag that evicts a member
LATE_AFTER_S = 0.15  # less than that, even on a slow clock
DOUBTER_REPLIES_WITHIN_MS = 2000


def warn(sidecar: Sidecar, group: str, lacks: int) -> None:
    """Returns early only if every member has heard."""
    until = time.monotonic() + WARNING_MS / 1000
    with suppress(redis.RedisError, DecodeError):
        if None not in _call(sidecar, group, lacks, WARNING_MS, None).values():
            return
    time.sleep(max(0, until - time.monotonic()))


def _call(sidecar: Sidecar, group: str, lacks: int, within_ms: int, timeout: float | None) -> dict[bytes, Reply | None]:
    return replies(sidecar.call("CALL", group, json.encode(Question([], lacks)), "TIMEOUT", within_ms, timeout=timeout))


def _server_of(member: bytes) -> bytes:
    return member.rpartition(b"/")[0]


class Doubters:
    def __init__(self, group: str) -> None:
        self._group, self._changed = group, threading.Condition()
        self._lacks: dict[bytes, int] = {}  # the first command that each may lack, by server
        self._meanwhile: dict[bytes, int] | None = None  # the warnings since it began to ask, while it is asking
        self._asked_at = 0.0

    def hear(self, server: bytes, lacks: int) -> None:
        with self._changed:
            self._lacks[server] = lacks
            if self._meanwhile is not None:
                self._meanwhile[server] = lacks

    def enter(self, members: list[bytes]) -> None:
        """Forgets those that have left, since their successors may never reply."""
        with self._changed:
            self._lacks = {server: at for server, at in self._lacks.items() if server in map(_server_of, members)}

    def objection(self, position: int, since: float) -> str:
        """Why the commands up to there may not be everywhere, given that warnings before `since` may have been missed."""
        with self._changed:
            for server, lacks in self._lacks.items():
                if lacks <= position:
                    return f"the replica at {server.decode()} failed at a command, and has yet to get a right state"
            return "it has not heard from the other replicas" if self._asked_at < since else ""

    def ask(self, sidecar: Sidecar, pause: float, timeout: float) -> None:
        """Asks every member after the pause, or waits for a thread that is doing so."""
        with self._changed:
            if self._meanwhile is not None:
                self._changed.wait(timeout)
                return
            self._meanwhile, within_ms = {}, DOUBTER_REPLIES_WITHIN_MS if self._lacks else WARNING_MS
        try:
            with suppress(redis.RedisError, DecodeError):
                time.sleep(min(pause, timeout))
                began, heard = time.monotonic(), _call(sidecar, self._group, 0, within_ms, timeout - pause)
                by_server = {_server_of(member): it for member, it in heard.items()}
                with self._changed:
                    # Silence changes nothing, since a client of 0.2.0 never replies.
                    lacks = {server: it.lacks if it else self._lacks.get(server, 0) for server, it in by_server.items()}
                    self._lacks, self._asked_at = {server: at for server, at in lacks.items() if at} | self._meanwhile, began
        finally:
            with self._changed:
                self._meanwhile = None
                self._changed.notify_all()
