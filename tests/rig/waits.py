"""Waiting for a condition, and giving up on a script whose scene cannot be set."""

import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")
now, sleep = time.monotonic, time.sleep


class CannotRun(Exception):
    """The script did not get as far as a verdict."""


class Unequipped(CannotRun):
    """This machine lacks something that the script needs, so it is skipped."""


class Missed(CannotRun):
    """The fault fell outside the short window that it was aimed at. It says nothing of the product, so the scene is set again."""


def hit(found: T, why: str) -> T:
    if not found:
        raise Missed(why)
    return found


def need(found: T, why: str) -> T:
    if not found:
        raise CannotRun(why)
    return found


def until(test: Callable[[], T], seconds: float, step: float = 0.05) -> T | None:
    """The first true value of `test`, or None if there is none in time. A broken connection counts as false."""
    end = now() + seconds
    while now() < end:
        try:
            if found := test():
                return found
        except OSError:
            pass
        sleep(step)
    return None


def wait_for(test: Callable[[], T | None], seconds: float = 15, why: str = "", step: float = 0.05) -> T:
    """Like `until`, for a condition without which the script cannot go on."""
    if found := until(test, seconds, step):
        return found
    raise CannotRun(f"waited {seconds} s in vain{why and ': '}{why}")


def timed(test: Callable[[], object], seconds: float) -> float | None:
    """How long it took for `test` to hold, which is never zero, or None."""
    began = now()
    return now() - began + 1e-9 if until(test, seconds, 0.005) else None


def spawn(work: Callable[..., object], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread
