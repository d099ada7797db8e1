"""The same for the judges of an operator's actions."""

from ..record import SECOND
from . import operations
from .history import History
from .requests import Requests
from .test_doctored import GROUP, PLAN, Trial, add, both, change, command, drop, fault, line, view
from .timeline import Timeline
from .verdict import rule


def plan(founder: str, participants: str) -> str:
    return f"The plan for g:\n  Founder:      {founder}\n  Participants: {participants}\n"


def driver() -> list[dict]:
    """An edit takes `c` off. Then `b` is frozen, `force` is misused, and every disk is emptied."""
    wipe = {"id": 2, "began": 50 * SECOND, "disks": dict.fromkeys("abc", "empty")}
    return [
        command(0.5, "init"),
        line(2.1, "file", servers=["a", "b", "c"], rosters={"g": ["a", "b"]}),
        line(10, "serving", began=2 * SECOND, harmed=[], edit_alone=True),
        fault(12, 1, "pause", "b", frozen="g"),
        line(18, "undo", id=1, began=18 * SECOND, disks={}),
        line(40, "rivals", group="g", began=20 * SECOND, healed=25 * SECOND),
        line(45, "resume", group="g", began=45 * SECOND),
        line(50.1, "undo", **wipe),
        command(55, "force", "g", said=plan("a", "a (91c4), b (3f0b)")),
        line(58, "resume", group="g", began=58 * SECOND),
        line(60, "end"),
    ]


def group_record() -> dict[str, list[dict]]:
    def send(seconds, seq, ev):
        told = line(seconds + 0.1, ev, me="a/1", seq=seq, detail="")
        return [line(seconds, "send", seq=seq, sum=seq, tied=None, commit=False), told]

    a = [view(1, "a/1", 1, "abc", 0), *send(3, 1, "stable"), view(4, "a/1", 2, "ab", 1)]
    a += [*send(7, 2, "stable"), line(13, "minority"), line(19, "primary"), *send(35, 3, "refused")]
    a += [line(36, "excluded"), view(42, "a/2", 1, "", 2, "three", "may-have-lost")]
    a += [line(49, "excluded"), view(56, "a/3", 1, "a", 0, "four", "may-have-lost")]
    b = [view(22, "b/2", 1, "", 2, "two", "may-have-lost")]
    c = [view(1, "c/1", 1, "abc", 0), line(4, "excluded"), line(4.1, "left")]
    return {"a.1": a, "b.1": b, "c.1": c, "faults": driver()}


def judge_group(record):
    timeline = Timeline(record.pop("faults"))
    files = {name: sorted(lines, key=lambda line: line["t"]) for name, lines in record.items()}
    return rule(operations.GROUP_JUDGES, History(GROUP, timeline, files))


def cache_record() -> dict[str, list[dict]]:
    errors = {0.4: "LOADING", 3: None, 5: None, 7: None, 35: "CLUSTERDOWN", 43: "HALTED", 46: None}
    errors |= {52: "LOADING", 57: "HALTED", 59: None}
    requests = [
        line(t, "request", began=(t - 0.1) * SECOND, server="a", command=["INCR", "g:count:1"], error=error)
        for t, error in errors.items()
    ]
    return {"requests": requests, "faults": driver()}


def judge_cache(record):
    return rule(operations.CACHE_JUDGES, Requests(PLAN, Timeline(record["faults"]), record["requests"], []))


SOLE = change("faults", 10, sole="g")
GROUP_CASES = [
    ("members-keep-going", change("a.1", 7.1, ev="refused")),
    ("members-keep-going", change("a.1", 3.1, t=9 * SECOND)),
    ("edits-keep-the-state", add("b.1", view(5, "b/1", 1, "b", 1, "new", "nothing-lost"))),
    ("edits-keep-the-state", both(SOLE, add("b.1", view(5, "b/1", 1, "b", 1, "new", "may-have-lost")))),
    ("leaves-only-when-told", drop("faults", 2.1)),
    ("leaves-only-when-told", change("faults", 2.1, rosters={})),
    ("leaves-only-when-told", change("faults", 2.1, servers=["a", "b"])),
    ("members-wait-for-an-order", drop("faults", 0.5)),
    ("members-wait-for-an-order", change("a.1", 56, t=54 * SECOND)),
    ("members-wait-for-an-order", change("faults", 55, arguments=["force", "another"])),
    ("members-wait-for-an-order", change("faults", 55, arguments=["init"], expect=[1])),
    ("members-wait-for-an-order", change("faults", 55, arguments=["init", "h", "--absent", "g"])),
    ("members-wait-for-an-order", add("faults", line(43, "held", group="g", began=41 * SECOND))),
    ("orders-follow-their-plan", change("faults", 55, said="")),
    ("orders-follow-their-plan", change("faults", 55, said=plan("b", "a (91c4), b (3f0b)"))),
    ("orders-follow-their-plan", change("a.1", 56, members=["a/3", "c/2"])),
    ("orders-follow-their-plan", drop("a.1", 56)),
    ("rival-members-stop", change("a.1", 35.1, ev="stable")),
    ("rival-members-stop", change("a.1", 42, origin="nothing-lost")),
    ("rival-members-stop", change("a.1", 42, t=38 * SECOND)),
    ("rival-members-stop", change("b.1", 22, origin="first-start")),
    ("old-frames-are-no-majority", change("a.1", 19, t=16 * SECOND)),
]
CACHE_CASES = [
    (
        "cache-keeps-going",
        both(change("requests", 5, error="LOADING"), change("requests", 7, error="LOADING")),
    ),
    ("cache-keeps-going", change("requests", 3, t=9 * SECOND)),
    ("edits-fail-no-request", change("requests", 5, error="CLUSTERDOWN")),
    ("edits-fail-no-request", both(SOLE, change("requests", 5, error="HALTED"))),
    ("cache-waits-for-an-order", change("requests", 0.4, error=None)),
    ("cache-waits-for-an-order", change("requests", 52, error=None)),
    ("cache-waits-for-an-order", change("requests", 57, error=None)),
    ("cache-waits-for-an-order", change("faults", 55, arguments=["init"], expect=[1], status=0)),
    ("cache-waits-for-an-order", add("faults", line(6, "held", group="g", began=6 * SECOND))),
    ("rival-caches-stop", change("requests", 35, error=None)),
    ("rival-caches-stop", change("requests", 43, error=None)),
]


class Doctored(Trial):
    def test_group(self):
        self.hold(group_record, judge_group, GROUP_CASES)

    def test_cache(self):
        self.hold(cache_record, judge_cache, CACHE_CASES)

    def test_only_the_client_of_a_killed_server_may_read_a_view_as_the_disks_are_emptied(self):
        def is_broken(process, seconds):
            record = group_record()
            late = view(seconds, f"{process[0]}/9", 9, "", 2, "three")
            record.setdefault(process, [line(1, "start")] * (process == "d.1")).append(late)
            return bool(judge_group(record)["members-wait-for-an-order"].broken)

        self.assertFalse(is_broken("b.1", 50.05))
        self.assertTrue(is_broken("b.1", 50.15))  # after the restart
        self.assertTrue(is_broken("b.2", 50.05))  # the client of the restarted server
        self.assertTrue(is_broken("d.1", 50.05))  # of one that was never killed

    def test_keys_are_judged_unless_a_second_primary_was_resumed(self):
        def judged(*resumes):
            record = cache_record()
            for number, request in enumerate(record["requests"]):
                request |= {"command": ["INCR", f"g:count:{number}"], "error": None}
            faults = [line(t, "resume", group="g", began=t * SECOND) for t in resumes] + record["faults"]
            keys = Requests(PLAN, Timeline(faults), record["requests"], []).by_key("count")
            return {request.end / SECOND for _, answered, _ in keys for request in answered}

        self.assertEqual(len(judged()), 10)
        self.assertEqual(judged() - judged(23), {35, 43})
