"""The judges of total order pass an honest record, and fail each doctored copy that is aimed at them."""

from dataclasses import replace

from . import order
from .history import History
from .test_doctored import GROUP, Trial, both, change, deliver, drop, line, view
from .timeline import Timeline
from .verdict import rule


def record():
    """`c` is dropped after one delivery, and returns without a snapshot."""
    deliveries = [deliver(2, 1, "b/1"), deliver(3, 1, "a/1"), deliver(4, 2, "b/1")]
    files = {f"{it}.1": [view(1, f"{it}/1", 1, "abc", 0), *map(dict, deliveries)] for it in "ab"}
    replays = [deliver(7, 1, "a/1") | {"ev": "replay"}, deliver(8, 2, "b/1") | {"ev": "replay"}]
    c = [view(1, "c/1", 1, "abc", 0), deliveries[0], line(6, "excluded"), *replays, view(9, "c/2", 3, "abc", 1)]
    return files | {"c.1": c}


def judge(files):
    return rule(order.JUDGES, History(replace(GROUP, total=True), Timeline([line(10, "end")]), files))


def swap(file, first, second):
    return both(change(file, first, seq=2, **{"from": "b/1"}), change(file, second, seq=1, **{"from": "a/1"}))


CASES = [
    ("total-order", swap("b.1", 3, 4)),
    ("total-order", change("c.1", 2, **{"from": "a/1"})),
    ("replays-in-order", swap("c.1", 7, 8)),
    ("replays-in-order", drop("c.1", 7)),
]


class Doctored(Trial):
    def test_order(self):
        self.hold(record, judge, CASES)
