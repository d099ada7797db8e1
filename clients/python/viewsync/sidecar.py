"""Connections to the sidecar."""

import os
import socket
import sys
import time
from collections import deque
from contextlib import suppress
from typing import Any
from weakref import WeakSet

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

MAX_PAYLOAD_BYTES = 256 << 10
CONNECT_WITHIN_S = 5.0
HEARTBEAT = [b"heartbeat"]
MOST_IDLE = 256  # of a sidecar's 2,048 places
ALWAYS_KEPT, SPARE_AFTER_S = 4, 1.0
# A machine that has rebooted resets a waiting connection only when it is probed. A silent one gets half a minute.
PROBES = {"TCP_KEEPIDLE": 1, "TCP_KEEPALIVE": 1, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 30}
KEEPALIVE = {getattr(socket, name): value for name, value in PROBES.items() if hasattr(socket, name)}

_connections: WeakSet[Any] = WeakSet()


def _let_go() -> None:
    """A forked process that outlived its parent would otherwise keep the parent's place in the group."""
    for connection in list(_connections):
        connection.disconnect()  # In another process, redis-py closes the socket without shutting it down.


if sys.platform != "win32":
    os.register_at_fork(after_in_child=_let_go)


class Sidecar:
    def __init__(self, url: str) -> None:
        # No retries, since a new connection has not joined.
        self._settings = redis.ConnectionPool.from_url(
            url,
            retry=Retry(NoBackoff(), 0),
            socket_timeout=CONNECT_WITHIN_S,
            socket_connect_timeout=CONNECT_WITHIN_S,
            **({} if url.startswith("unix:") else {"socket_keepalive": True, "socket_keepalive_options": KEEPALIVE}),
        )
        # The application may share its URL with a client of its own, but events are bytes.
        self._settings.connection_kwargs.update(decode_responses=False, encoding="utf-8")
        # In place of redis-py's pool, which connects without regard to a call's time.
        self._idle: deque[tuple[Any, float]] = deque()  # and since when, the longest idle first

    def connection(self, **settings: object) -> Any:
        connection = self._settings.connection_class(**self._settings.connection_kwargs | settings)
        _connections.add(connection)
        return connection

    def call(self, *command: str | int | bytes, timeout: float | None = None) -> Any:
        began, connection = time.monotonic(), self._take()
        if timeout is not None:
            connection.socket_timeout = connection.socket_connect_timeout = max(timeout, 0.001)
        connection.connect()
        try:
            left = None if timeout is None else max(0, began + timeout - time.monotonic())
            reply = call(connection, *command, timeout=left)
        except redis.ResponseError:
            self._put_back(connection)
            raise
        self._put_back(connection)
        return reply

    def _put_back(self, connection: Any) -> None:
        if len(self._idle) < MOST_IDLE:
            self._idle.append((connection, time.monotonic()))
        else:
            connection.disconnect()

    def _take(self) -> Any:
        with suppress(IndexError):
            while connection := self._idle.pop()[0]:
                with suppress(redis.RedisError):
                    if not connection.can_read(0):  # or else the sidecar has closed it
                        return connection
                connection.disconnect()
        return self.connection()

    def close_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop()[0].disconnect()

    def close_spare(self) -> None:
        with suppress(IndexError):
            while len(self._idle) > ALWAYS_KEPT and time.monotonic() - self._idle[0][1] > SPARE_AFTER_S:
                self._idle.popleft()[0].disconnect()


def call(connection: Any, *command: str | int | bytes, timeout: float | None = None) -> Any:
    connection.send_command(*command)
    while True:
        try:
            while not connection.can_read(CONNECT_WITHIN_S if timeout is None else timeout):
                if timeout is not None:
                    raise redis.TimeoutError("the sidecar has not answered")
        except BaseException:
            connection.disconnect()  # or the next command would get this one's reply
            raise
        # Left to itself, redis-py gives a push as a reply, or recurses for each, depending on its release and parser.
        if (reply := connection.read_response(push_request=True)) != HEARTBEAT:
            return reply
