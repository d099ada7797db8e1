"""Promises that one question settles, asked of a whole fleet before the faults begin."""

import redis

from ..record import Record
from .files import TINY
from .fleet import Fleet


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


def ask(fleet: Fleet, record: Record) -> None:
    probes = {"authentication": _strangers_are_refused}
    if fleet.plan.cache:
        probes["memory-limit"] = _a_full_group_says_so
    for name, probe in probes.items():
        ok, detail = probe(fleet)
        record.write("probe", name=name, ok=ok, detail=detail)
