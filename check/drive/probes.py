"""Promises that one question settles, asked of a whole fleet before the faults begin."""

import time

import redis

from ..record import Record
from .files import TINY
from .fleet import Fleet

STATUS_FOLLOWS_S = 30


def _strangers_are_refused(fleet: Fleet) -> tuple[bool, str]:
    answers = []
    for password in (None, "wrong"):
        try:
            with fleet.redis(fleet.plan.servers[0], password=password) as stranger:
                answers.append(stranger.info())
        except redis.AuthenticationError:
            pass
    return not answers, f"answered {answers}"


def _a_full_group_says_so(fleet: Fleet) -> tuple[bool, str]:
    value, kept = b"x" * 100_000, 0
    with fleet.redis(fleet.plan.servers[-1]) as client:
        try:
            while kept < 20:
                client.set(f"{TINY}:{kept}", value)
                kept += 1
        except redis.exceptions.OutOfMemoryError:
            pass
        found = sum(client.get(f"{TINY}:{n}") == value for n in range(21))
    return kept == found == 10, f"1 MiB took {kept} values of 100 kB, and holds {found}"


def _status_comes_to(fleet: Fleet, status: int, state: str) -> bool:
    deadline = time.monotonic() + STATUS_FOLLOWS_S
    while time.monotonic() < deadline:
        done = fleet.command("status", TINY)
        rows = [row.split()[:2] for row in done.stdout.splitlines()]
        if done.returncode == status and [TINY, state] in rows:
            return True
        time.sleep(0.1)
    return False


def _status_fails_while_it_is_full(fleet: Fleet) -> tuple[bool, str]:
    """This leaves room for one value, since the bouts expect `status` to succeed in a fleet that is whole."""
    failed = _status_comes_to(fleet, 3, "failing")
    with fleet.redis(fleet.plan.servers[-1]) as client:
        client.delete(f"{TINY}:0")
    recovered = _status_comes_to(fleet, 0, "ok")
    return failed and recovered, f"failed while full: {failed}; succeeded with room: {recovered}"


def ask(fleet: Fleet, record: Record) -> None:
    probes = {"authentication": _strangers_are_refused}
    if fleet.plan.cache:
        probes["memory-limit"] = _a_full_group_says_so
        probes["full-in-status"] = _status_fails_while_it_is_full
    for name, probe in probes.items():
        ok, detail = probe(fleet)
        record.write("probe", name=name, ok=ok, detail=detail)
