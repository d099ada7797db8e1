"""Measures of CPU time, for verdicts that must not depend on how much of it the host takes away."""

import os
from collections.abc import Iterable
from pathlib import Path

from .waits import now, sleep, spawn

_TICKS = os.sysconf("SC_CLK_TCK")


def cpu_seconds(pid: int) -> float:
    """What all its threads have used."""
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) / _TICKS


def main_thread_seconds(pid: int) -> float:
    """What the thread that runs a server's groups has used."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


class Core:
    """Watches how much of one core is left to these processes, which run nowhere else. That is their own time, and idle time."""

    def __init__(self, number: int, pids: Iterable[int]):
        self._number, self._pids = number, list(pids)
        self._samples: list[tuple[float, float]] = []
        spawn(self._watch)

    def _watch(self) -> None:
        while True:
            row = next(it.split() for it in Path("/proc/stat").read_text().splitlines() if it.startswith(f"cpu{self._number} "))
            self._samples.append((now(), sum(map(int, row[4:6])) / _TICKS + sum(map(cpu_seconds, self._pids))))
            sleep(0.1)

    def share_left(self, began: float, ended: float) -> float:
        first, *_, last = (it for it in self._samples if began <= it[0] <= ended)
        return min(1, (last[1] - first[1]) / (last[0] - first[0]))
