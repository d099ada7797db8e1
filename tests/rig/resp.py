"""A plain Redis client, which never resends. Strings come back as text, with one character for each byte."""

import contextlib
import socket
import ssl
from collections.abc import Iterable, Sequence
from typing import Any, Self

from .waits import now

Command = Sequence[object]


class Err(str):
    """An error reply."""


class Push(list):
    """A RESP3 push."""


def encode(*words: object) -> bytes:
    parts = [it if isinstance(it, bytes) else str(it).encode() for it in words]
    return b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(it), it) for it in parts)


class Client:
    def __init__(self, address: tuple[str, int] | str, timeout: float | None, tls: ssl.SSLContext | None = None):
        """An address that is a string is the path of a Unix socket."""
        if isinstance(address, str):
            self.sock = socket.socket(socket.AF_UNIX)
            self.sock.settimeout(timeout)
            self.sock.connect(address)
        else:
            # A server limits the handshakes from each address, and its peers call from 127.0.0.1.
            self.sock = socket.create_connection(address, timeout, ("127.0.0.200", 0) if tls and address[0].startswith("127.") else None)
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if tls:
                self.sock = tls.wrap_socket(self.sock, server_hostname=address[0])
        self.pushes: list[Push] = []
        self.closed = False
        self._buffer, self._at = bytearray(), 0

    def __call__(self, *words: object) -> Any:
        return self.send(*words).read()

    def send(self, *words: object) -> Self:
        self.sock.sendall(encode(*words))
        return self

    def send_all(self, commands: Iterable[Command]) -> None:
        self.sock.sendall(b"".join(encode(*it) for it in commands))

    def read(self) -> Any:
        """The next reply. Pushes that come before it go to `pushes`."""
        while isinstance(value := self.receive(), Push):
            self.pushes.append(value)
        return value

    def receive(self) -> Any:
        """The next reply or push. A timeout loses no bytes."""
        self._at = 0
        value = self._parse()
        del self._buffer[: self._at]
        return value

    def pipe(self, commands: Sequence[Command]) -> list[Any]:
        """Sends them all before it reads a reply."""
        self.send_all(commands)
        return [self.read() for _ in commands]

    def many(self, commands: Iterable[Command], step: int = 500) -> list[Any]:
        listed = list(commands)
        return [reply for at in range(0, len(listed), step) for reply in self.pipe(listed[at : at + step])]

    def drain(self, seconds: float) -> list[Any]:
        """All that arrives in that time. Sets `closed` if the server hangs up."""
        got, end, timeout = [], now() + seconds, self.sock.gettimeout()
        try:
            while (left := end - now()) > 0:
                self.sock.settimeout(left)
                got.append(self.receive())
        except TimeoutError:
            pass
        except OSError:
            self.closed = True
        self.sock.settimeout(timeout)
        return got

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self.sock.shutdown(socket.SHUT_RDWR)  # wakes a thread that is reading
        self.sock.close()

    def _fill(self) -> None:
        if not (data := self.sock.recv(1 << 18)):
            raise ConnectionError("closed")
        self._buffer += data

    def _parse(self) -> Any:
        while (end := self._buffer.find(b"\r\n", self._at)) < 0:
            self._fill()
        kind, text = chr(self._buffer[self._at]), self._buffer[self._at + 1 : end].decode("latin1")
        self._at = end + 2
        if kind in "+,-:":
            return Err(text) if kind == "-" else int(text) if kind == ":" else text
        if kind == "_" or (size := int(text)) < 0:
            return None
        if kind in "$=":
            start, self._at = self._at, self._at + size + 2
            while len(self._buffer) < self._at:
                self._fill()
            return self._buffer[start : start + size].decode("latin1")
        items = [self._parse() for _ in range(size * (2 if kind == "%" else 1))]
        return Push(items) if kind == ">" else items
