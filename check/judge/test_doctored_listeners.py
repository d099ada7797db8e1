"""The judges of listeners, late writes and long holds pass an honest record, and fail each doctored copy."""

from ..record import SECOND
from . import keys, late_writes, news
from .listeners import Listeners
from .requests import Requests
from .test_doctored import PLAN, Trial, add, both, change, drop, fault, line
from .timeline import Timeline
from .verdict import rule


def request(seconds, command, server="a", **result):
    began = (seconds - 0.5) * SECOND
    return line(seconds, "request", began=began, server=server, command=command.split(), **result)


def heard(seconds, topic, name):
    return line(seconds, "heard", connection="b.sub", topic=topic, name=name)


def tracker(seconds, ev, **fields):
    return line(seconds, ev, connection="c.track", **fields)


def pause(server, start, end):
    undo = line(end, "undo", id=1, began=end * SECOND)
    return both(add("faults", fault(start, 1, "pause", server)), add("faults", undo))


def honest():
    requests = [
        request(2, "PUBLISH g:news one", reply=1),
        request(3, "PUBLISH g:news two", reply=1),
        request(4, "PUBLISH g:news refused", error="CLUSTERDOWN"),
        request(5, "PUBLISH g:news unsure", error="INDOUBT"),
        request(6, "SET g:event:three three", reply="OK"),
        request(7, "PUBLISH any:news four", reply=1),
        request(10, "SET g:seat:1 ann NX GET", reply=None),
        request(11, "SET g:cold:1 held", error="INDOUBT"),
        request(12, "SET g:cold:1 sold", reply="OK"),
        request(13, "GET g:cold:1", "b", reply="sold"),
        request(14, "SET g:seat:2 bob NX", error="INDOUBT"),
        request(15, "GET g:cell:1", reply=None),
        request(16, "GET g:seat:2", "b", reply=None),
        request(17, "GET g:seat:2", "c", reply=None),
        request(20, "SET g:hold:1 cy NX GET PX 6000", reply=None),
        request(25, "GET g:hold:1", reply="cy"),
        request(27, "GET g:hold:1", reply=None),
    ]
    told = [
        line(1, "subscribed", connection="b.sub", way="any", topics=["g:news", "g:event", "any:news"]),
        heard(2.1, "g:news", "one"),
        heard(3.1, "g:news", "two"),
        heard(6.1, "g:event", "three"),
        heard(7.1, "any:news", "four"),
        tracker(9, "cached", way="GET", key="g:seat:1", began=8 * SECOND),
        tracker(10.1, "invalidated", keys=["g:seat:1"]),
    ]
    return {"requests": requests, "told": told, "faults": [line(60, "end")]}


def judge(record):
    requests = Requests(PLAN, Timeline(record["faults"]), record["requests"], [])
    listeners = Listeners(requests, sorted(record["told"], key=lambda it: it["t"]))
    verdicts = rule(news.JUDGES, listeners)
    return verdicts | rule([*late_writes.JUDGES, keys.expires_on_time], requests)


def closed(seconds):
    return add("told", line(seconds, "closed", connection="b.sub"))


CASES = [
    ("subscribers-miss-nothing", drop("told", 6.1)),
    ("subscribers-miss-nothing", drop("told", 7.1)),
    ("subscribers-miss-nothing", both(drop("told", 2.1), closed(8))),
    ("subscribers-miss-nothing", both(drop("told", 7.1), closed(16))),
    ("subscribers-miss-nothing", both(drop("told", 7.1), pause("b", 8, 20))),
    ("subscribers-miss-nothing", both(change("told", 7.1, t=21 * SECOND), pause("a", 8, 20))),
    ("heard-once-in-order", add("told", heard(3.2, "g:news", "two"))),
    ("heard-once-in-order", add("told", heard(4.1, "g:news", "refused"))),
    ("heard-once-in-order", change("told", 2.1, topic="any:news")),
    ("heard-once-in-order", change("told", 2.1, t=4 * SECOND)),
    ("sold-seats-are-invalidated", drop("told", 10.1)),
    ("sold-seats-are-invalidated", change("told", 10.1, keys=["g:seat:2"])),
    ("sold-seats-are-invalidated", change("told", 10.1, connection="c.other")),
    ("sold-seats-are-invalidated", change("told", 10.1, t=19 * SECOND)),
    ("sold-seats-are-invalidated", change("told", 10.1, t=8.5 * SECOND)),
    ("sold-seats-are-invalidated", change("told", 9, began=10.01 * SECOND, t=10.02 * SECOND)),
    ("no-late-write", change("requests", 13, reply="held")),
    ("no-late-write", change("requests", 17, reply="bob")),
    ("expires-on-time", change("requests", 25, reply=None)),
    ("expires-on-time", change("requests", 27, reply="cy")),
]
ALLOWED = [
    both(drop("told", 7.1), closed(10)),
    both(drop("told", 7.1), pause("b", 8, 20), closed(21)),
    add("told", heard(8, "g:news", "unsure")),
    change("told", 10.1, keys=None),
    both(drop("told", 10.1), add("told", tracker(11, "closed"))),
    both(change("requests", 12, server="b"), change("requests", 13, reply="held")),
    both(change("requests", 15, error="CLUSTERDOWN"), change("requests", 17, reply="bob")),
    both(change("requests", 16, reply="bob"), change("requests", 17, reply="bob")),
]


class Doctored(Trial):
    def test_each_doctored_record_fails(self):
        self.hold(honest, judge, CASES)

    def test_what_the_promises_allow_passes(self):
        for number, doctor in enumerate(ALLOWED):
            with self.subTest(number=number):
                doctor(record := honest())
                self.assertEqual([name for name, verdict in judge(record).items() if verdict.broken], [])
