"""Every judge passes a small honest record, and fails each doctored copy that is aimed at it."""

import unittest

from ..plans import Group, Plan
from ..record import SECOND
from . import advice, audit, errors, heavy, keys, messages, servers, slow_links, views
from .history import History
from .requests import Requests
from .timeline import Timeline
from .verdict import Verdict, rule

GROUP = Group("g", ("a", "b", "c"), safe=True)
SOON = {"began": 10_010_000, "t": 10_020_000}  # well within a hold that was taken at 10 s
ROLL_CALL = "s02  unreachable\nno status from s02: connection refused\n"
PLAN = Plan("doctored", False, (GROUP,), 1)


def line(seconds: float, ev: str, **fields) -> dict:
    return {"t": round(seconds * SECOND), "ev": ev, **fields}


def fault(seconds: float, number: int, do: str, server: str, **fields) -> dict:
    return line(
        seconds, "fault", id=number, do=do, kind=do, servers=[server], began=seconds * SECOND, **fields
    )


def view(seconds, me, number, members, count, epoch="one", origin="first-start") -> dict:
    members, tally = [f"{server}/1" for server in members], {"a": [count, 0]}
    return line(seconds, "view", me=me, epoch=epoch, view=number, members=members, origin=origin, tally=tally)


def deliver(seconds: float, seq: int, sender: str = "a/1") -> dict:
    return line(seconds, "deliver", seq=seq, sum=seq, **{"from": sender})


def barrier(seconds: float, me: str, number: int, passed: bool) -> dict:
    began = (seconds - 1) * SECOND
    return line(seconds, "barrier", me=me, began=began, epoch="one", view=number, passed=passed)


def group_record() -> dict[str, list[dict]]:
    """`a` sends. `c` is cut off, and dropped. `b` is killed, and `a` forms the group anew."""

    def send(seconds, seq, tied=None):
        return line(seconds, "send", seq=seq, sum=seq, tied=tied, commit=False)

    def told(seconds, ev, seq, me="a/1", detail=""):
        return line(seconds, ev, me=me, seq=seq, detail=detail)

    def member(me):
        first = [view(1, me, 1, "abc", 0), deliver(3, 1), deliver(3.1, 2)]
        return first + [view(11, me, 2, "ab", 2), deliver(13, 3)] * (me != "c/1")

    a = [send(2, 1, tied=1), send(2.1, 2), told(4, "stable", 1), told(4, "stable", 2), send(12, 3)]
    a += [told(14, "stable", 3), barrier(5, "a/1", 1, True)]
    a += [send(30.5, 4), line(31, "minority"), told(31.1, "in_doubt", 4, detail="pending")]
    a += [line(32, "excluded"), told(32.1, "doubt_final", 4), line(40, "end")]
    a += [view(33, "a/2", 1, "", 3, "two", "nothing-lost") | {"members": ["a/2"]}]
    b = [barrier(27, "b/1", 1, False), barrier(29, "b/1", 2, True)]
    c = [line(11, "minority"), send(12, 1), told(12.1, "refused", 1, "c/1", "minority")]
    c += [line(20, "excluded"), line(21, "reset"), line(22, "snapshot", whole=True), line(40, "end")]
    faults = [fault(10, 1, "cut", "c", alone=True), line(19, "undo", id=1, began=19 * SECOND, disks={})]
    faults += [fault(1.6, 3, "slow", "a", only="other", stuck=True)]
    faults += [line(8, "undo", id=3, began=8 * SECOND, disks={})]
    faults += [fault(9, 4, "slow", "c", far=["a"], delay=0.4, broken=True)]
    faults += [line(9.5, "undo", id=4, began=9.5 * SECOND, disks={})]
    faults += [line(25, "bout"), fault(30, 2, "kill", "b"), line(39, "end")]
    return {"a.1": member("a/1") + a, "b.1": member("b/1") + b, "c.1": member("c/1") + c, "faults": faults}


def judge_group(record):
    timeline = Timeline(record.pop("faults"))
    files = {name: sorted(lines, key=lambda line: line["t"]) for name, lines in record.items()}
    return rule(views.JUDGES + slow_links.JUDGES + messages.JUDGES, History(GROUP, timeline, files))


def cache_record() -> dict[str, list[dict]]:
    story = {
        1: ("SET g:seat:1 ann NX GET", None),
        2: ("SET g:seat:1 bob NX GET", "ann"),
        3: ("GET g:seat:1", "ann"),
        4: ("INCR g:count:1", 1),
        5: ("INCR g:count:1", 2),
        6: ("GET g:count:1", "2"),
        7: ("SET g:cell:1 x", "OK"),
        8: ("SET g:cell:1 y", "OK"),
        9: ("GET g:cell:1", "y"),
        10: ("SET g:hold:1 h NX PX 100", "OK"),
        11: ("GET g:hold:1", None),
        12: ("GET g:hold:1", None),
        12.6: ("SET g:cold:1 held", "OK"),
        13.2: ("SET g:cold:1 bought", "OK"),
        13.8: ("GET g:cold:1", "bought"),
        13: ("INCR g:count:2", 1),
        13.1: ("INCR g:count:2", 2),
        14: ("GET g:seat:2", "HALTED"),
        15: ("GET g:seat:2", "HALTED"),
        18: ("GET g:seat:2", "LOST"),
        21: ("GET g:seat:2", None),
        22: ("GET g:seat:2", "CLUSTERDOWN"),
    }
    requests = [
        line(t, "request", began=(t - 0.5) * SECOND, server="a", command=command.split(), reply=reply)
        for t, (command, reply) in story.items()
    ]
    for request in requests:
        request["connection"] = "a.0"
        if request["reply"] in errors.DOCUMENTED[1:]:
            request |= {"server": "c", "error": request.pop("reply")}
    busy = {"server": "a", "connection": "a.rush1.deadline", "error": "BUSY"}
    requests += [line(8.2, "request", began=8.1 * SECOND, command=["SET", "g:cell:1", "z"], **busy)]
    requests += [line(5.2, "request", began=5.1 * SECOND, command=["INCR", "g:count:1"], **busy)]
    faults = [line(16, "resume", group="g", began=16 * SECOND), fault(17.6, 1, "kill", "c")]
    faults += [fault(20, 2, "cut", "c", alone=True), line(30, "end")]
    return {"requests": requests, "faults": faults}


def judge_cache(record):
    requests = Requests(PLAN, Timeline(record["faults"]), record["requests"], record.get("warnings", []))
    return rule(keys.JUDGES + errors.JUDGES, requests)


def servers_record() -> dict[str, list[dict]]:
    usage = {"rss": 9 << 20, "peak": 9 << 20, "descriptors": 20, "disk": 36, "groups": {"g": 1000}}
    gauges = [line(t, "gauge", server="a", pid=7, **usage) for t in (100, 200, 300, 400)]
    faults = [line(1, "probe", name="mends", ok=True, detail=""), line(500, "end")]
    faults += [command(2, "reload"), command(3, "init", status=1, expect=[1], said="b remembers it")]
    faults += [command(4, "force", expect=None), line(5, "reloaded", astray=[])]
    faults += [line(6, "timeout", long=True, dropped=False), line(7, "timeout", long=False, dropped=True)]
    faults += [
        line(8, "waiting", group="g", names=["s02"], status=3, said=ROLL_CALL + "g: It waits for s02.")
    ]
    faults += [line(9, "waiting", group="g", names=[], status=3, said="viewsync force g\nviewsync init g")]
    return {"gauges": gauges, "faults": faults}


def judge_servers(record):
    return rule(
        servers.JUDGES + advice.JUDGES, servers.Servers(PLAN, Timeline(record["faults"]), record["gauges"])
    )


def change(file: str, seconds: float, **fields):
    """Alters the first line at that time."""

    def doctor(record):
        next(line for line in record[file] if line["t"] == round(seconds * SECOND)).update(fields)

    return doctor


def drop(file: str, seconds: float):
    return lambda record: record[file].remove(
        next(x for x in record[file] if x["t"] == round(seconds * SECOND))
    )


def add(file: str, extra: dict):
    return lambda record: record[file].append(extra)


def both(*doctors):
    return lambda record: [doctor(record) for doctor in doctors]


def emptied(seconds: float):
    disks = dict.fromkeys("abc", "empty")
    return add("faults", line(seconds, "undo", id=0, began=seconds * SECOND, disks=disks))


def command(seconds: float, *arguments: str, **fields) -> dict:
    result = {"status": 0, "expect": [0], "said": ""} | fields
    return line(seconds, "command", began=seconds * SECOND, arguments=list(arguments), **result)


def ordered(seconds: float, verb: str):
    return add("faults", command(seconds, verb, "g"))


GROUP_CASES = [
    ("groups-apart", change("a.1", 4, t=9 * SECOND)),
    ("groups-apart", both(*(change("a.1", 4, t=4_100_000, ev="lost") for _ in range(2)))),
    ("one-story", both(*(change(file, 11, members=["b/1", "a/1"]) for file in ("a.1", "b.1")))),
    ("barriers-pass", change("b.1", 27, view=2)),
    ("barriers-pass", both(drop("a.1", 5), drop("b.1", 29))),
    ("origins", both(emptied(9), ordered(32, "init"), change("a.1", 33, origin="first-start"))),
    ("every-send-answered", drop("a.1", 32.1)),
    ("doubts", both(drop("a.1", 31), add("a.1", line(3.5, "in_doubt", me="a/1", seq=2, detail="pending")))),
    ("flushes-only-delay", add("a.1", line(13.5, "in_doubt", me="a/1", seq=3, detail="pending"))),
    (
        "refusals",
        both(
            change("a.1", 4, ev="refused", detail="view-ended"),
            *(drop(file, 3) for file in ("a.1", "b.1", "c.1")),
        ),
    ),
    ("one-story", change("b.1", 11, members=["b/1", "c/1"])),
    ("one-story", change("b.1", 11, view=3)),
    ("one-primary", add("c.1", view(12.5, "c/1", 3, "c", 2))),
    ("recovery", change("b.1", 11, t=16 * SECOND)),
    ("recovery", drop("c.1", 11)),
    ("slow-links", change("faults", 9, t=1_500_000)),
    ("barriers", change("a.1", 5, t=13 * SECOND, began=12 * SECOND)),
    ("barriers", change("a.1", 5, t=35 * SECOND, began=34 * SECOND, view=2)),
    ("state-transfer", change("b.1", 11, tally={"a": [1, 0]})),
    ("state-transfer", change("c.1", 22, whole=False)),
    ("new-epochs", change("a.1", 33, tally={"a": [1, 0]})),
    ("new-epochs", add("c.1", view(21.5, "c/2", 1, "c", 3, "rival"))),
    ("origins", change("a.1", 33, tally={"a": [2, 0]})),
    ("origins", change("a.1", 33, origin="first-start")),
    ("origins", both(emptied(31), change("a.1", 33, origin="first-start"))),  # with no `init`
    ("origins", both(ordered(32, "init"), change("a.1", 33, origin="first-start"))),  # with disks
    ("protocol", add("c.1", deliver(23, 3))),
    ("protocol", drop("faults", 30)),
    ("protocol", change("faults", 30, do="stop", kind="stop")),
    ("same-messages", drop("b.1", 3.1)),
    ("in-order-once", drop("c.1", 3)),
    ("in-order-once", change("c.1", 3, t=3_200_000)),
    ("in-order-once", add("c.1", deliver(3.2, 2))),
    ("in-order-once", add("c.1", deliver(3.2, 3))),
    ("in-order-once", change("c.1", 3, sum=99)),
    ("stable-means-saved", change("b.1", 3.1, t=5 * SECOND)),
    ("stable-means-saved", drop("b.1", 3.1)),
    ("safe-delivery", add("c.1", deliver(12.05, 1, "c/1"))),
    ("every-send-answered", drop("a.1", 14)),
    ("every-send-answered", add("a.1", line(15, "refused", me="a/1", seq=3, detail="minority"))),
    ("refusals", add("c.1", deliver(12.05, 1, "c/1"))),
    ("refusals", change("c.1", 12.1, detail="view-ended")),
    ("minority-refuses", change("c.1", 12.1, ev="in_doubt")),
    ("tied-sends", change("a.1", 12, tied=1)),
]
CACHE_CASES = [
    ("no-seat-sold-twice", change("requests", 2, reply=None)),
    ("no-seat-sold-twice", change("requests", 3, reply=None)),
    ("no-seat-sold-twice", change("requests", 3, reply="bob")),
    ("no-seat-sold-twice", change("requests", 1, error="CLUSTERDOWN")),
    ("counted-exactly-once", change("requests", 5, reply=1)),
    ("counted-exactly-once", change("requests", 6, reply="1")),
    ("counted-exactly-once", change("requests", 6, reply="3")),
    ("reads-the-latest", change("requests", 9, reply="x")),
    ("reads-the-latest", change("requests", 9, reply=None)),
    ("reads-the-latest", change("requests", 8, error="HALTED")),
    ("cold-keys-stay-written", change("requests", 13.8, reply="held")),
    ("cold-keys-stay-written", change("requests", 13.8, reply=None)),
    ("expired-stays-gone", change("requests", 12, reply="h")),
    ("expires-on-time", change("requests", 11, reply="h")),
    ("expires-on-time", both(change("requests", 10, began=9_999_000), change("requests", 11, **SOON))),
    ("pipelines-in-order", both(change("requests", 13, reply=2), change("requests", 13.1, reply=1))),
    ("connections-last", drop("faults", 17.6)),
    (
        "connections-last",
        both(change("faults", 17.6, began=SECOND), add("faults", line(3, "undo", id=1, began=2 * SECOND))),
    ),
    ("halted-until-resumed", change("requests", 15, error=None)),
    ("known-errors", change("requests", 3, error="ERR")),
    ("known-errors", change("requests", 8.2, connection="a.0")),
    ("known-errors", change("requests", 8.2, connection="a.rush1")),
    ("known-errors", change("requests", 8.2, server="d", connection="d.0")),
    ("busy-had-no-effect", change("requests", 9, reply="z")),
    ("minority-errs", change("requests", 22, error=None)),
    ("view-changes-only-delay", change("requests", 21, error="INDOUBT")),
]
SERVER_CASES = [
    ("bounded", add("faults", line(2, "gauge", groups={"g": 9 << 20}))),
    ("bounded", change("gauges", 200, groups={"g": 9 << 20})),
    ("bounded", change("gauges", 200, peak=200 << 20)),
    ("bounded", both(change("gauges", 300, groups={}), change("gauges", 400, groups={}))),
    ("no-creep", change("gauges", 400, rss=14 << 20)),
    ("no-creep", change("gauges", 400, descriptors=25)),
    ("no-creep", change("gauges", 400, disk=10_000)),
    ("probes", change("faults", 1, ok=False)),
    ("exit-codes", change("faults", 2, status=3, said="waiting")),
    ("exit-codes", change("faults", 3, status=0)),
    ("exit-codes", change("faults", 3, said="")),
    ("exit-codes", change("faults", 4, status=101, said="panicked")),
    ("reloads-take-effect", change("faults", 5, astray=["b in g: 2"])),
    ("reloads-take-effect", change("faults", 2, t=62 * SECOND)),
    ("waits-are-named", change("faults", 8, said=ROLL_CALL)),
    ("waits-are-named", change("faults", 8, said=ROLL_CALL + "g: It waits for s03.")),
    ("waits-are-named", change("faults", 8, status=0)),
    ("waits-are-named", change("faults", 9, said=ROLL_CALL)),
    ("force-comes-first", change("faults", 9, said="viewsync init g\nviewsync force g")),
    ("force-comes-first", add("faults", command(10, "status", said="viewsync force h\nviewsync init g"))),
    ("reloads-take-effect", change("faults", 6, dropped=True)),
    ("reloads-take-effect", change("faults", 7, dropped=False)),
]


class Trial(unittest.TestCase):
    def hold(self, honest, judge, cases):
        verdicts = judge(honest())
        self.assertEqual({name: v.evidence for name, v in verdicts.items() if v.broken or not v.checked}, {})
        self.assertEqual({name for name, _ in cases}, set(verdicts), "a judge has no doctored record")
        for number, (name, doctor) in enumerate(cases):
            with self.subTest(name, number=number):
                doctor(record := honest())
                self.assertTrue(judge(record)[name].broken)


class Doctored(Trial):
    def test_group(self):
        self.hold(group_record, judge_group, GROUP_CASES)

    def test_a_durable_group_may_grow_by_a_log_and_no_more(self):
        plan = Plan("doctored", True, (Group("g", GROUP.roster, durable=True),), 1)
        for mib, broken in ((64, 0), (66, 1)):
            change("gauges", 400, disk=mib << 20)(record := servers_record())
            found = servers.Servers(plan, Timeline(record["faults"]), record["gauges"])
            self.assertEqual(rule([servers.no_creep], found)["no-creep"].broken, broken)

    def test_only_faults_that_met_heavy_traffic_are_counted(self):
        def count(sizes, *changes, senders="abcdef"):
            servers = "abcdefghijk"
            files = {
                f"{s}.1": [view(n, f"{s}/1", n, servers[:size], 0) for n, size in enumerate(sizes, 1)]
                for s in senders
            }
            history = History(GROUP, Timeline([fault(10, 1, "kill", "b"), line(20, "end")]), files)
            return heavy.count(history, {s: [(t * SECOND, what) for t, what in changes] for s in senders})

        self.assertEqual(count([11, 10, 11], (1.5, "heavy")).checked, 1)
        self.assertEqual(count([11], (1.5, "heavy"), senders="abcde").checked, 0)
        self.assertEqual(count([11], (0.5, "heavy")).checked, 0)  # an earlier member's word
        self.assertEqual(count([11, 9], (1.5, "heavy")).checked, 0)
        self.assertEqual(count([11], (1.5, "heavy"), (5, "light"), (11, "heavy")).checked, 0)
        self.assertEqual(count([11, 11], (1.5, "heavy"), (2, "new view")).checked, 0)
        self.assertIn("faults", heavy.lacking(count([11])))

    def test_a_group_that_is_wholly_on_one_side_of_a_cut_needs_no_view_and_must_keep_its_majority(self):
        def is_broken(cut: str, *lines: dict) -> bool:
            record = {f"{server}.1": [view(1, f"{server}/1", 1, "abc", 0)] for server in "abc"}
            record["a.1"] += lines
            faults = [fault(10, 1, "cut", "a", alone=True) | {"servers": list(cut)}, line(20, "end")]
            return bool(judge_group(record | {"faults": faults})["recovery"].broken)

        self.assertFalse(is_broken("abc"))
        self.assertTrue(is_broken("abc", line(11, "minority")))
        self.assertTrue(is_broken("ab"))

    def test_safe_delivery_follows_the_edits(self):
        def broken(*edits):
            record = group_record()
            record["c.1"].append(deliver(12.05, 1, "c/1"))  # in the view that lasts from 1 s to 11 s
            for t, safe in edits:
                record["faults"] += [line(t, "edit", group="g", roster=list("abc"), safe=safe)]
                record["faults"] += [line(t + 0.1, "reloaded")]
            return judge_group(record)["safe-delivery"].broken

        self.assertFalse(broken((0.5, False)))
        self.assertFalse(broken((0.5, False), (15, True)))
        self.assertTrue(broken((0.5, False), (5, True)))
        self.assertTrue(broken((15, False)))

    def test_a_refusal_needs_no_minority_event_only_if_the_driver_killed_the_majority_and_then_the_server(
        self,
    ):
        def is_broken(*doctors):
            told = line(10, "refused", me="a/1", seq=1, detail="minority")
            a = [view(1, "a/1", 1, "abc", 0), line(9.99, "send", seq=1, sum=1, tied=None, commit=False), told]
            record = {"a.1": [*a, view(10.01, "a/1", 2, "ab", 0)], "b.1": [view(1, "b/1", 1, "abc", 0)]}
            kills = [fault(9.9, 1, "kill", "c"), fault(9.95, 2, "kill", "b"), fault(10.02, 3, "kill", "a")]
            both(*doctors)(record := record | {"faults": [*kills, line(20, "end")]})
            audited = Verdict(1, 1, ["a/1#1 was refused at 9.000s (t=10000000), though its sender was in no"])
            files = {name: lines for name, lines in record.items() if name != "faults"}
            audit.allow_for_the_kill(audited, History(GROUP, Timeline(record["faults"]), files))
            self.assertEqual(judge_group(record)["refusals"].broken, audited.broken)
            return bool(audited.broken)

        self.assertFalse(is_broken())
        self.assertTrue(is_broken(drop("faults", 9.95)))  # it had a majority
        self.assertTrue(is_broken(change("faults", 9.95, began=10_005_000)))  # at the time
        self.assertTrue(is_broken(change("faults", 9.95, t=SECOND // 2, began=0)))  # an earlier life's end
        self.assertTrue(is_broken(drop("faults", 10.02)))  # it lived, and never said so
        self.assertTrue(is_broken(change("faults", 10.02, t=12 * SECOND, began=12 * SECOND)))
        self.assertTrue(is_broken(add("a.1", view(10.015, "a/1", 3, "ab", 0))))  # it went on
        self.assertTrue(is_broken(change("a.1", 10, detail="not-member")))

    def test_cache(self):
        self.hold(cache_record, judge_cache, CACHE_CASES)

    def test_a_connection_may_be_found_broken_late_only_if_it_was_to_the_process_that_ended(self):
        def is_broken(connection: str) -> bool:
            change("requests", 18, t=19_600_000, began=19_500_000, connection=connection)(
                record := cache_record()
            )
            record["faults"].append(line(17.8, "undo", id=1, began=17_700_000, disks={}))
            return bool(judge_cache(record)["connections-last"].broken)

        self.assertFalse(is_broken("a.0"))
        self.assertTrue(is_broken("a.1"))

    def test_a_watched_fault_excuses_a_bystanders_errors_only_on_a_starved_machine(self):
        def is_broken(*waits):
            record = cache_record() | {"warnings": [(20.4 * SECOND, "a", "g")]}
            change("requests", 21, error="INDOUBT")(record)
            record["faults"] += [line(25, "watch", id=2, server_waited=wait) for wait in waits]
            return bool(judge_cache(record)["view-changes-only-delay"].broken)

        self.assertFalse(is_broken())
        self.assertFalse(is_broken(SECOND // 5))
        self.assertTrue(is_broken(SECOND // 20))

    def test_servers(self):
        self.hold(servers_record, judge_servers, SERVER_CASES)
