"""Asks the kernel whether a fleet was short of CPU. A starved member may be evicted with no fault at all."""

import threading
from collections import deque
from contextlib import suppress
from pathlib import Path

from ..record import SECOND, now
from .fleet import Fleet

EVERY_S = 0.05
# A server is dropped for about 200 ms of silence, and a client for being half a second behind.
SERVER_SPAN, CLIENT_SPAN = SECOND // 4, SECOND // 2
SATURATED = 0.8
LONG_WAIT = SECOND // 10


def _times(thread: Path) -> tuple[int, int]:
    """The microseconds for which a thread has run, and has waited to run."""
    ran, waited, _ = (thread / "schedstat").read_text().split()
    return int(ran) // 1000, int(waited) // 1000


class Starvation:
    """Watches the processes that run now, for as long as it is entered."""

    def __init__(self, fleet: Fleet):
        self._servers = [t for p in fleet.servers.values() for t in Path(f"/proc/{p.pid}/task").glob("*")]
        self._clients = [Path(f"/proc/{process.pid}") for process in fleet.clients.values()]
        self._samples: deque[tuple[int, dict]] = deque(maxlen=round(CLIENT_SPAN / SECOND / EVERY_S))
        self._done, self._thread = threading.Event(), threading.Thread(target=self._watch)
        self.server_waited = 0  # the most that any thread did in one span
        self.client_saturated = False  # whether one had next to no idle time in a span
        self.spells: list[tuple[int, int]] = []  # when one was saturated, or a server had a long wait

    def __enter__(self):
        self._sample()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        self._thread.join()

    def _watch(self) -> None:
        asleep = now()
        while not self._done.wait(EVERY_S):
            # A stall of the whole machine is in no thread's account, but makes this one late too.
            self._note_wait(now() - asleep - round(EVERY_S * SECOND), asleep)
            self._sample()
            asleep = now()

    def _note_wait(self, waited: int, since: int) -> None:
        self.server_waited = max(self.server_waited, waited)
        if waited > LONG_WAIT:
            self._note_spell(since)

    def _note_spell(self, since: int) -> None:
        while self.spells and since <= self.spells[-1][1]:
            since = min(since, self.spells.pop()[0])
        self.spells.append((since, now()))

    def _sample(self) -> None:
        t, times = now(), {}
        for thread in self._servers + self._clients:
            with suppress(OSError):  # it has ended
                times[thread] = _times(thread)
        if self._samples:
            since, recent = next((it for it in self._samples if t - it[0] < SERVER_SPAN), self._samples[-1])
            waits = (times[s][1] - recent[s][1] for s in self._servers if s in times and s in recent)
            self._note_wait(max(waits, default=0), since)
            then, old = self._samples[0]
            busy = (sum(times[c]) - sum(old[c]) for c in self._clients if c in times and c in old)
            if max(busy, default=0) > SATURATED * max(t - then, CLIENT_SPAN):
                self.client_saturated = True
                self._note_spell(then)
        self._samples.append((t, times))
