"""Records the wall clock, and each step that it takes. Keys expire by it, and servers date their logs by it."""

import threading
import time

from ..record import SECOND, Record, now

EVERY_S = 0.02
# In microseconds. Slewing moves both clocks alike, so only a step or a suspension changes their difference.
SMALLEST_STEP, LONGEST_READING = 1000, 200


def _read() -> tuple[int, float]:
    """Both clocks at one moment."""
    while True:
        t, wall = now(), time.time()
        if now() - t <= LONGEST_READING:
            return t, wall


def watch(record: Record) -> None:
    """Each line after the first is of a step that came between its `began` and its `t`."""
    t, wall = _read()
    record.write("clock", t=t, began=t, wall=wall)
    threading.Thread(target=_follow, args=(record, t, wall * SECOND - t), daemon=True).start()


def _follow(record: Record, began: int, ahead: float) -> None:
    while True:
        time.sleep(EVERY_S)
        t, wall = _read()
        if abs(step := wall * SECOND - t - ahead) >= SMALLEST_STEP:
            record.write("clock", t=t, began=began, wall=wall, step=round(step))
            ahead += step
        began = t
