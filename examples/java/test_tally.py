"""Tally.java against a scripted sidecar, which takes it off the roster and puts it back: python test_tally.py CLASSPATH"""

import socket
import subprocess
import sys

SCRIPT = [
    ("JOIN", b"+OK\r\n"),
    ("NEXT", b"*2\r\n*1\r\n+excluded\r\n*2\r\n+left\r\n+off-roster\r\n"),
    ("JOIN", b"-NOGROUP this server is not on the roster\r\n"),
    ("JOIN", b"+OK\r\n"),
    ("NEXT", b"*1\r\n*1\r\n+left\r\n"),
]


def read_command(stream) -> str:
    """Returns its name, passing over what the client library sends for itself."""
    while head := stream.readline():
        name, *_ = [stream.read(int(stream.readline()[1:]) + 2) for _ in range(int(head[1:]))]
        if name != b"CLIENT\r\n":
            return name.decode().strip()
        stream.write(b"+OK\r\n")
        stream.flush()
    return "the end of the connection"


with socket.create_server(("127.0.0.1", 0)) as sidecar:
    sidecar.settimeout(60)
    tally = subprocess.Popen(["java", "-cp", sys.argv[1], "Tally", str(sidecar.getsockname()[1]), "0"])
    try:
        connection, _ = sidecar.accept()
        connection.settimeout(60)
        stream = connection.makefile("rwb")
        for expected, reply in SCRIPT:
            assert (command := read_command(stream)) == expected, f"{command}, where {expected} was due"
            stream.write(reply)
            stream.flush()
        assert tally.wait(60) == 0
    finally:
        tally.kill()
