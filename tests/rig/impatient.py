"""A proxy that closes a connection once no byte has moved on it for a while."""

import contextlib
import select
import socket

from .waits import spawn


def impatient_proxy(port: int, address: tuple[str, int], seconds: float | None) -> None:
    listener = socket.create_server(("127.0.0.1", port))

    def carry(near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(address) as far:
            other, held = {near: far, far: near}, {near: b"", far: b""}
            for it in other:
                it.setblocking(False)
            while any(ready := select.select([it for it in other if not held[other[it]]], [it for it in other if held[it]], [], seconds)):
                for it in ready[0]:
                    if not (data := it.recv(1 << 16)):
                        return
                    held[other[it]] = data
                for it in ready[1]:
                    held[it] = held[it][it.send(held[it]) :]

    def serve() -> None:
        while True:
            spawn(carry, listener.accept()[0])

    spawn(serve)
