"""A `force` excuses only what it makes untrue: for one epoch, on one side, and until the two sides meet."""

import json
from pathlib import Path
from tempfile import TemporaryDirectory

from ..record import SECOND, read
from . import audit, errors, views
from .history import History
from .requests import Requests
from .test_doctored import GROUP, PLAN, Trial, add, both, change, command, drop, line, view
from .timeline import Timeline
from .verdict import Verdict, rule


def driver() -> list[dict]:
    """`c` is cut off at 10 s and forced at 12 s. The cut heals at 20 s, and `c` is discarded at 30 s."""
    times = {"began": 10 * SECOND, "forced": 12 * SECOND, "healing": 20 * SECOND, "healed": 20 * SECOND}
    rivals = line(30, "rivals", group="g", alone="c", gone=["a", "b"], **times)
    return [rivals, line(40, "resume", group="g", began=40 * SECOND), line(60, "end")]


def passed(seconds: float, me: str, epoch: str, number: int) -> dict:
    return line(
        seconds, "barrier", me=me, began=(seconds - 0.1) * SECOND, epoch=epoch, view=number, passed=True
    )


def founds(seconds: float, me: str, count: int, epoch: str) -> dict:
    return view(seconds, me, 1, "", count, epoch, "may-have-lost") | {"members": [me]}


def group_record() -> dict[str, list[dict]]:
    def old_side(me):
        return [
            view(1, me, 1, "abc", 2),
            view(14, me, 2, "ab", 5),
            passed(24, me, "one", 2),
            line(27, "excluded"),
        ]

    a = [*old_side("a/1"), founds(32, "a/2", 5, "three"), line(60, "end")]
    b = [*old_side("b/1"), line(60, "end")]
    c = [view(1, "c/1", 1, "abc", 2), line(12.5, "excluded"), founds(13, "c/2", 2, "two")]
    c += [passed(24, "c/2", "two", 1), line(28, "excluded")]
    return {"a.1": a, "b.1": b, "c.1": c, "faults": driver()}


def history(record) -> History:
    timeline = Timeline(record.pop("faults"))
    files = {name: sorted(lines, key=lambda line: line["t"]) for name, lines in record.items()}
    return History(GROUP, timeline, files)


def judge_group(record):
    return rule([views.new_epochs, views.barriers], history(record))


def request(seconds: float, server: str, error: str | None = None) -> dict:
    began = (seconds - 0.1) * SECOND
    return line(seconds, "request", began=began, server=server, command=["GET", "g:seat:1"], error=error)


def cache_record() -> dict[str, list[dict]]:
    """`d` is in neither side, and forwards."""
    requests = [request(13, "c", "HALTED"), request(14, "a"), request(15, "d"), request(16, "c", "HALTED")]
    requests += [request(21, "d", "HALTED"), request(22, "b"), request(26, "a", "CLUSTERDOWN")]
    requests += [request(33, "a", "HALTED"), request(41, "a")]
    return {"requests": requests, "faults": driver()}


def judge_cache(record):
    return rule(
        [errors.halted_until_resumed], Requests(PLAN, Timeline(record["faults"]), record["requests"], [])
    )


GROUP_CASES = [
    ("barriers", add("c.1", passed(13.5, "c/2", "one", 1))),  # the forced server knows of both epochs
    ("barriers", add("a.1", passed(15, "a/1", "one", 1))),  # a side's own views still end
    ("barriers", change("a.1", 24, t=26 * SECOND, began=25.5 * SECOND)),  # the two have met
    ("barriers", change("c.1", 24, t=26 * SECOND, began=25.5 * SECOND)),
    ("barriers", both(add("b.1", founds(50, "b/2", 5, "four")), add("a.1", passed(51, "a/2", "three", 1)))),
    ("new-epochs", change("c.1", 13, tally={"a": [1, 0]})),  # it lost its own state
    ("new-epochs", change("faults", 30, forced=13.5 * SECOND)),  # it did not wait for the order
    ("new-epochs", change("faults", 30, gone=[])),
    ("new-epochs", both(add("c.1", line(17, "excluded")), add("c.1", founds(18, "c/3", 0, "again")))),
    ("new-epochs", both(drop("b.1", 27), change("a.1", 27, t=33 * SECOND))),  # the old side still lived
    ("new-epochs", change("a.1", 32, tally={"a": [4, 0]})),  # the side that was kept lost its state
    ("new-epochs", add("b.1", founds(50, "b/2", 5, "four"))),  # a second primary, long afterwards
]
CACHE_CASES = [
    ("halted-until-resumed", change("requests", 16, error=None)),  # the forced side sells
    ("halted-until-resumed", add("requests", request(23, "c"))),
    ("halted-until-resumed", change("requests", 14, error="HALTED")),  # the old side halts, and sells on
    ("halted-until-resumed", change("requests", 15, error="HALTED")),
    ("halted-until-resumed", change("requests", 21, server="a")),
    ("halted-until-resumed", change("requests", 26, error=None)),  # the two have met
    ("halted-until-resumed", change("faults", 30, forced=13.5 * SECOND)),
]


class Doctored(Trial):
    def test_group(self):
        self.hold(group_record, judge_group, GROUP_CASES)

    def test_cache(self):
        self.hold(cache_record, judge_cache, CACHE_CASES)

    def test_the_audit_is_spared_only_the_forced_member(self):
        record = group_record()
        with TemporaryDirectory() as whole, TemporaryDirectory() as copy:
            for name, lines in record.items():
                path = Path(whole, f"{name if name == 'faults' else 's' + name}.jsonl")
                path.write_text("".join(json.dumps(line) + "\n" for line in lines))
            audit.copy_without(audit.forced_members(history(record)), Path(whole), Path(copy))
            left = {line.get("me") for path in Path(copy).glob("s*") for line in read(path)}
        self.assertEqual(left, {None, "a/1", "a/2", "b/1", "c/1"})

    def test_only_force_gives_up_the_state_of_a_retired_server(self):
        def broken(*faults):
            kept = [view(1, "a/1", 1, "abc", 2), view(3, "a/1", 2, "ab", 2)]
            retired = [view(1, "c/1", 1, "abc", 2), line(60, "end")]
            files = {"a.1": kept, "a.2": [founds(9, "a/2", 0, "two")], "c.1": retired}
            verdicts = judge_group(files | {"faults": [*faults, line(60, "end")]})
            return verdicts["new-epochs"].broken

        retire = line(2, "file", servers=["a", "b"], rosters={"g": ["a", "b"]})
        self.assertFalse(broken(retire, command(8, "force", "g")))
        self.assertTrue(broken(retire))
        self.assertTrue(broken(retire, command(8, "force", "g", said="Participants: a (91c4), c (3f0b)")))
        self.assertTrue(broken(command(8, "force", "g")))
        self.assertTrue(broken(retire, command(2.5, "force", "g")))
        self.assertTrue(broken(retire, command(8, "force", "g", expect=[1])))

    def test_the_audit_waits_only_for_the_order_that_follows_the_discarding(self):
        def is_broken(since: float, *lines: dict) -> bool:
            verdict = Verdict(1, 1, [f"a majority could talk from 1.5s (t={round(since * SECOND)}) on, but"])
            audit.allow_for_the_order(verdict, Timeline([*driver(), *lines]), GROUP)
            return bool(verdict.broken)

        order = command(34, "force", "g")
        self.assertFalse(is_broken(30.1, order))
        self.assertTrue(is_broken(30.1))
        self.assertTrue(is_broken(29, order))
        self.assertTrue(is_broken(35, order))
        self.assertTrue(is_broken(30.1, line(33, "bout"), order))

        def unadvised(seconds: float) -> dict:
            return line(seconds + 0.1, "unadvised", group="g", began=seconds * SECOND)

        late = command(40, "force", "g")
        self.assertFalse(is_broken(30.1, unadvised(35), late))
        self.assertTrue(is_broken(30.1, unadvised(35.2), late))
        self.assertFalse(is_broken(30.1, late, unadvised(41)))
