"""Records are files of JSON lines, timed in microseconds on the machine's monotonic clock."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

SECOND = 1_000_000
NEVER = float("inf")
_encode = json.JSONEncoder(separators=(",", ":")).encode


def now() -> int:
    return time.monotonic_ns() // 1000


class Record:
    """Each line reaches the kernel before `write` returns, so a killed writer loses nothing."""

    def __init__(self, path: Path):
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = path.open("ab", buffering=0)

    def write(self, ev: str, **fields) -> None:
        self._file.write(_encode({"t": now(), "ev": ev, **fields}).encode() + b"\n")

    def close(self) -> None:
        self._file.close()


def read(path: Path) -> Iterator[dict]:
    with path.open() as file:
        for text in file:
            if text.endswith("\n"):
                yield json.loads(text)
