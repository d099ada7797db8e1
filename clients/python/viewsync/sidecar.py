"""Connections to the sidecar."""

from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

MAX_PAYLOAD_BYTES = 256 << 10
CONNECT_WITHIN_S = 5.0


class Sidecar:
    def __init__(self, url: str) -> None:
        # No retries, since a new connection has not joined. The sidecar itself limits connections.
        self.pool = redis.ConnectionPool.from_url(
            url,
            retry=Retry(NoBackoff(), 0),
            socket_timeout=CONNECT_WITHIN_S,
            socket_connect_timeout=CONNECT_WITHIN_S,
            max_connections=1 << 16,
            **({} if url.startswith("unix:") else {"socket_keepalive": True}),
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
