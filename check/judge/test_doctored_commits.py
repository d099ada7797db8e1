"""The judges of committed sends pass an honest record, and fail each doctored copy."""

from ..record import SECOND
from . import commits
from .history import History
from .test_doctored import GROUP, Trial, add, barrier, both, change, deliver, drop, fault, line, view
from .timeline import Timeline
from .verdict import rule


def send(seconds: float, seq: int) -> dict:
    return line(seconds, "send", seq=seq, sum=seq, tied=None, commit=True)


def told(seconds: float, ev: str, seq: int, me: str = "a/1", detail: str = "") -> dict:
    return line(seconds, ev, me=me, seq=seq, detail=detail)


def replay(seconds: float, seq: int) -> dict:
    return deliver(seconds, seq) | {"ev": "replay"}


def record() -> dict[str, list[dict]]:
    """`c` pauses. It commits a send and dies. `a` commits three and dies, and `b`, which had read one, founds."""
    a = [send(3, 1), told(3.1, "committed", 1), deliver(3.2, 1), told(8.2, "stable", 1)]
    a += [barrier(4, "a/1", 1, True), deliver(10.5, 1, "c/1"), view(11, "a/1", 2, "ab", 1)]
    a += [send(12, 2), send(12.1, 3), send(12.2, 4), *(told(11 + n, "committed", n) for n in (2, 3, 4))]
    a += [line(15.5, "minority"), told(15.6, "in_doubt", 4, detail="pending"), send(16, 5)]
    a += [told(16.1, "refused", 5, detail="minority")]
    b = [deliver(3.2, 1), deliver(10.5, 1, "c/1"), view(11, "b/1", 2, "ab", 1), deliver(13, 2)]
    b += [line(20, "excluded"), replay(21, 3), replay(22, 4)]
    b += [view(23, "b/2", 1, "", 4, "two", "nothing-lost") | {"members": ["b/2"]}, line(31, "end")]
    c = [deliver(8.1, 1), send(9, 1), told(9.1, "committed", 1, "c/1")]
    faults = [fault(2, 1, "pause", "c", straggler=True), line(8, "undo", id=1, began=8 * SECOND)]
    files = {f"{s}.1": [view(1, f"{s}/1", 1, "abc", 0), *lines] for s, lines in zip("abc", (a, b, c))}
    return files | {"faults": [*faults, line(30, "end")]}


def judge(record):
    timeline = Timeline(record.pop("faults"))
    files = {name: sorted(lines, key=lambda line: line["t"]) for name, lines in record.items()}
    return rule(commits.JUDGES, History(GROUP, timeline, files))


CASES = [
    ("committed-comes-first", drop("a.1", 3.1)),
    ("committed-comes-first", change("a.1", 3.1, t=9 * SECOND)),
    ("committed-comes-first", add("a.1", told(4.5, "committed", 1))),
    ("committed-comes-first", change("a.1", 3, commit=False)),
    ("committed-comes-first", add("a.1", told(17, "refused", 4, detail="minority"))),
    ("committed-comes-first", change("a.1", 15.6, t=14 * SECOND, ev="doubt_final", detail="final")),
    ("committed-is-delivered", drop("b.1", 10.5)),
    ("committed-is-delivered", both(drop("a.1", 10.5), drop("b.1", 10.5))),
    ("committed-is-delivered", change("b.1", 10.5, seq=2)),
    ("committed-is-not-lost", change("b.1", 23, tally={"a": [3, 0]})),
    ("replays", drop("b.1", 21)),
    ("replays", add("b.1", replay(20.5, 2))),
    ("replays", add("b.1", replay(22.5, 4))),
    ("replays", add("b.1", replay(22.5, 5))),
    ("replays", change("b.1", 22, sum=99)),
    ("nobody-waits-for-a-straggler", change("a.1", 3.1, t=8_100_000)),
    ("nobody-waits-for-a-straggler", change("b.1", 3.2, t=8_100_000)),
    ("nobody-waits-for-a-straggler", change("a.1", 4, t=8_100_000)),
    ("nobody-waits-for-a-straggler", change("a.1", 4, passed=False)),
    ("nobody-waits-for-a-straggler", change("b.1", 11, t=7 * SECOND)),
]


class Doctored(Trial):
    def test_commits(self):
        self.hold(record, judge, CASES)
