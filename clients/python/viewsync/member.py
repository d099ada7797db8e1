"""Keeps a machine in its group: joins, applies and acknowledges events, gives snapshots, and joins again."""

import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from .machine import Answer, Machine, Message, log

MAX_PAYLOAD_BYTES = 256 << 10
POLL_MS = 200
REJOIN_AFTER_S = 0.1
CONNECT_WITHIN_S = 5.0
HALTED = "commands may have been lost: repair the state with despite_halt=True, and call resume"


class Sidecar:
    def __init__(self, url: str) -> None:
        # No retries, since a new connection has not joined. The sidecar itself limits connections.
        self.pool = redis.ConnectionPool.from_url(
            url,
            retry=Retry(NoBackoff(), 0),
            socket_timeout=CONNECT_WITHIN_S,
            socket_connect_timeout=CONNECT_WITHIN_S,
            socket_keepalive=True,
            max_connections=1 << 16,
        )

    def call(self, *command: str | int | bytes, timeout: float | None = None) -> Any:
        connection = self.pool.get_connection()
        try:
            return call(connection, *command, timeout=timeout)
        finally:
            self.pool.release(connection)


def call(connection: Any, *command: str | int | bytes, timeout: float | None = None) -> Any:
    connection.send_command(*command)
    try:
        while not connection.can_read(CONNECT_WITHIN_S if timeout is None else timeout):
            if timeout is not None:
                raise redis.TimeoutError("the sidecar has not answered")
    except BaseException:
        connection.disconnect()  # or the next command would get this one's reply
        raise
    return connection.read_response()


class Member:
    def __init__(
        self,
        sidecar: Sidecar,
        group: str,
        machine: Machine[Any, Any, Any],
        on_answer: Callable[[Message, Answer], None],
    ) -> None:
        self._sidecar, self._group, self._machine, self._on_answer = sidecar, group, machine, on_answer
        self.changed = threading.Condition()  # guards the machine, and the next two
        self.view = b""
        self.problem = "it has not joined yet"  # why it cannot send, if it cannot
        self._view_problem = ""
        self._parts: list[bytes] = []
        self.closing = threading.Event()
        self.thread = threading.Thread(target=self._run, name=f"viewsync {group}", daemon=True)

    def _run(self) -> None:
        logged = ""
        while not self.closing.is_set():
            connection = self._sidecar.pool.connection_class(**self._sidecar.pool.connection_kwargs)
            try:
                self._take_part(connection)
                problem = "it has left the group"
            except Exception as error:
                problem = f"{type(error).__name__}: {error}"
            connection.disconnect()
            if (problem != logged or self.view) and not self.closing.is_set():
                log.warning("joins %s again: %s", self._group, problem)
            with self.changed:
                self.view, self.problem, logged = b"", problem, problem
            self.closing.wait(REJOIN_AFTER_S)

    def _take_part(self, connection: Any) -> None:
        call(connection, "JOIN", self._group, "QUICKRETURN", "WITHORDER")
        self.problem = "it is in no view yet: see `viewsync status`"
        is_leaving = has_reported_halt = False
        while True:
            if self.closing.is_set() and not is_leaving:
                is_leaving = True
                call(connection, "LEAVE", self._group)
            # This acknowledges the events before.
            events = call(connection, "NEXT", self._group, "TIMEOUT", POLL_MS)
            with self.changed:
                for kind, *fields in events:
                    if kind == b"left":
                        return
                    self._handle(kind, fields)
                self.changed.notify_all()
            if has_reported_halt != self._machine.ledger.halted:
                has_reported_halt = not has_reported_halt
                state = ["HALTED", HALTED] if has_reported_halt else ["SERVING"]
                call(connection, "REPORT", self._group, *state)

    def _handle(self, kind: bytes, fields: list[Any]) -> None:
        match kind:
            case b"message" | b"replay":
                if answered := self._machine.deliver(fields[1]):
                    self._on_answer(*answered)
            case b"view":
                self.view, _me, origin, _members, order, *_ = fields
                self._machine.enter(self.view.decode().partition("#")[0], origin.decode())
                unordered = f'the fleet file must say groups.{self._group}.order = "total"'
                self.problem = self._view_problem = "" if order == b"total" else unordered
            case b"primary":
                self.problem = self._view_problem
            case b"minority":
                self.problem = "it cannot reach a majority"
            case b"excluded":
                self.problem = "it has lost its place in the group"
            case b"reset":
                self._parts = []
                self._machine.reset()
            case b"snapshot-part":
                self._parts.append(fields[0])
            case b"snapshot-end":
                self._machine.restore(b"".join(self._parts))
                self._parts = []
            case b"snapshot-wanted":
                # From another thread, so that this member does not fall behind.
                giving = fields[0], self._machine.snapshot()
                threading.Thread(target=self._give, args=giving, daemon=True).start()

    def _give(self, snapshot: int, data: bytes) -> None:
        starts = range(0, len(data), MAX_PAYLOAD_BYTES)
        try:
            for start in starts:
                part = data[start : start + MAX_PAYLOAD_BYTES]
                self._sidecar.call("SNAPSHOT", self._group, snapshot, "PART", part)
            self._sidecar.call("SNAPSHOT", self._group, snapshot, "END", len(starts))
        except redis.RedisError as error:
            log.info("gave up a snapshot of %s, which is asked for again if need be: %s", self._group, error)
            with suppress(redis.RedisError):
                self._sidecar.call("SNAPSHOT", self._group, snapshot, "ABORT")
