"""The judges of dead paths and brief pauses pass an honest record, and fail each doctored copy."""

from dataclasses import replace

from ..record import SECOND
from . import paths, slow_links
from .history import History
from .test_doctored import GROUP, Trial, add, both, change, drop, fault, line, view
from .timeline import Timeline
from .verdict import rule


def undo(seconds: float, number: int) -> dict:
    return line(seconds, "undo", id=number, began=seconds * SECOND)


def watch(began: float, seconds: float, number: int, **fields) -> dict:
    quiet = {"server_waited": 1000, "client_saturated": False}
    return line(seconds, "watch", id=number, began=began * SECOND, group="g", **quiet, **fields)


def record() -> dict[str, list[dict]]:
    """The path from `a` to `c` dies, and later is slow. `b` pauses briefly. `c` rejoins behind a dead path."""
    files = {f"{server}.1": [view(1, f"{server}/1", 1, "abc", 0)] for server in "abc"}
    files["a.1"] += [line(3, "send", seq=1, sum=1, tied=None, commit=False)]
    files["a.1"] += [line(3.1, "stable", me="a/1", seq=1, detail="")]
    files["c.2"] = [view(32, "c/2", 3, "", 0) | {"members": ["a/1", "b/1", "c/2"]}]
    faults = [fault(2, 1, "cut", "a", **{"from": ["c"]}), undo(8, 1)]
    faults += [watch(2, 9, 1, said="a  link to c: dead or slow, relayed by b")]
    faults += [fault(10, 2, "slow", "a", far=["c"]) | {"kind": "slow-link"}, undo(16, 2), watch(10, 17, 2)]
    faults += [fault(20, 3, "pause", "b"), undo(20.15, 3), watch(20, 21, 3)]
    faults += [fault(30, 4, "cut", "c", joiner="g"), undo(35, 4), line(40, "end")]
    return files | {"faults": faults}


def judge(record, group=GROUP):
    timeline = Timeline(record.pop("faults"))
    files = {name: sorted(lines, key=lambda line: line["t"]) for name, lines in record.items()}
    return rule(paths.JUDGES, History(group, timeline, files))


def evicted(seconds: float):
    return add("b.1", view(seconds, "b/1", 2, "bc", 0))


CASES = [
    ("paths-evict-nobody", evicted(4)),
    ("paths-evict-nobody", evicted(8.5)),  # as it heals
    ("paths-evict-nobody", evicted(12)),
    ("paths-evict-nobody", add("b.1", view(4, "b/1", 2, "abc", 0))),
    ("paths-evict-nobody", add("a.1", line(4, "minority"))),
    ("paths-evict-nobody", both(evicted(4), change("faults", 9, server_waited=90_000))),
    ("paths-are-gone-around", change("a.1", 3.1, t=8_100_000)),
    ("paths-are-gone-around", drop("a.1", 3.1)),
    ("paths-are-named", change("faults", 9, said="a b c")),
    ("paths-are-named", change("faults", 9, said="a  link to b: dead or slow, relayed by c")),
    ("paths-keep-no-joiner-out", change("c.2", 32, t=36 * SECOND)),
    ("paths-keep-no-joiner-out", change("c.2", 32, members=["b/1", "c/2"])),
    ("brief-pauses-change-no-view", evicted(20.3)),
    ("brief-pauses-change-no-view", both(evicted(20.3), change("faults", 21, server_waited=40_000))),
]


class Doctored(Trial):
    def test_paths(self):
        self.hold(record, judge, CASES)

    def test_only_starvation_or_a_lost_majority_excuses_an_eviction(self):
        def verdict(doctor, group=GROUP):
            both(evicted(4), doctor)(doctored := record())
            return judge(doctored, group)["paths-evict-nobody"]

        for starved in (
            change("faults", 9, server_waited=150_000),
            change("faults", 9, client_saturated=True),
        ):
            self.assertFalse(verdict(starved).broken)
            self.assertTrue(paths.too_many_left_out(verdict(starved)))
            self.assertTrue(verdict(starved, replace(GROUP, evict_after_ms=10_000)).broken)
        self.assertFalse(verdict(change("faults", 2, **{"from": ["b", "c"]})).broken)

    def test_starvation_explains_a_late_send_only_while_it_lasts_and_the_slow_link_is_out_of_use(self):
        def path(seconds: float, server: str, to: str | None, relayed: bool) -> dict:
            return line(seconds, "path", server=server, to=to, relayed=relayed)

        def verdict(*doctors):
            doctored = record()
            doctored["a.1"] += [line(14.5, "send", seq=2, sum=2, tied=None, commit=False)]
            doctored["a.1"] += [line(15.2, "stable", me="a/1", seq=2, detail="")]
            doctored["faults"] += [path(11, "a", "c", True), path(11.1, "c", "a", True)]
            slow, starved = change("faults", 10, broken=True, delay=0.4), [(14.8 * SECOND, 15.1 * SECOND)]
            both(slow, change("faults", 17, starved=starved), *doctors)(doctored)
            timeline = Timeline(doctored.pop("faults"))
            return rule(slow_links.JUDGES, History(GROUP, timeline, doctored))["slow-links"]

        self.assertFalse(verdict().broken)
        self.assertTrue(paths.too_many_left_out(verdict()))
        self.assertFalse(verdict(add("faults", path(16.1, "a", "c", False))).broken)
        for doctor in (
            change("faults", 17, starved=[]),
            change("faults", 17, starved=[(10 * SECOND, 14.4 * SECOND)]),  # before the send
            change("faults", 17, starved=[(15 * SECOND, 16 * SECOND)]),  # when it was already late
            drop("a.1", 15.2),
            drop("faults", 11.1),
            change("faults", 11, to="b"),
            change("faults", 11, t=14.2 * SECOND),
            add("faults", path(13, "a", "c", False)),
            add("faults", path(15.5, "a", "c", False)),
            add("faults", path(13, "c", None, False)),  # it restarted
        ):
            self.assertTrue(verdict(doctor).broken)
