"""The judges of stops pass an honest record, and fail each doctored copy."""

from ..record import SECOND
from . import audit, stops, views
from .history import History
from .requests import Requests
from .test_doctored import GROUP, PLAN, Trial, add, both, change, deliver, drop, fault, line, view
from .test_doctored_commits import send, told
from .timeline import Timeline
from .verdict import Verdict, rule


def restart(began, seconds, keepers, lossless):
    promised = {"keepers": list(keepers), "lossless": lossless, "provable": True}
    return line(seconds, "restart", group="g", began=began * SECOND, **promised)


def start(seconds, number, server, *places):
    t = seconds * SECOND
    return line(seconds, "undo", id=number, began=t, places={server: dict.fromkeys(places, t)})


def state(count, total):
    return {"tally": {"a": [count, total]}}


def group_record():
    """One send is stable, one committed and one neither, when all stop. Two resume, stop, and one forms anew."""
    a = [
        send(2, 1),
        deliver(2.1, 1),
        told(2.2, "stable", 1),
        send(3, 2),
        told(3.1, "committed", 2),
        send(4, 3),
    ]
    resumed = view(8, "", 2, "", 0) | {"members": ["a/2", "b/2"]} | state(2, 1 + 2)
    record = {"a.3": [view(13, "a/3", 1, "", 0, "two", "may-have-lost") | {"members": ["a/3"]} | state(3, 4)]}
    for server, lines in zip("abc", (a, [deliver(2.1, 1)], [deliver(2.1, 1)]), strict=True):
        record[f"{server}.1"] = [
            view(1, f"{server}/1", 1, "abc", 0),
            *lines,
            line(6, "excluded"),
            line(6.1, "left"),
        ]
    for server in "ab":
        record[f"{server}.2"] = [
            resumed | {"me": f"{server}/2"},
            deliver(9.6, 1, "a/2"),
            line(11, "excluded"),
            line(11.1, "left"),
        ]
    record["a.2"] += [send(9.5, 1), told(9.7, "stable", 1, "a/2")]
    faults = [fault(5 + number / 10, number, "stop", server) for number, server in enumerate("abc")]
    faults += [start(7, 0, "a", "g"), start(7.1, 1, "b", "g"), start(7.2, 2, "c", "g")]
    return record | {
        "faults": [*faults, restart(4, 9, "abc", True), restart(10, 14, "b", False), line(15, "end")]
    }


def history_of(record):
    timeline = Timeline(record.pop("faults"))
    return History(
        GROUP, timeline, {name: sorted(lines, key=lambda it: it["t"]) for name, lines in record.items()}
    )


def judge_group(record):
    return rule([views.one_primary, *stops.GROUP_JUDGES], history_of(record))


def resume_with(**fields):
    return both(change("a.2", 8, **fields), change("b.2", 8, **fields))


def unread(record):
    record["b.1"] = [line(0.5, "reset"), line(6.1, "left")]


def resumed_earlier(record):
    """So `b/1` is of its server's second life, and the first life's stop cannot stand in for its own."""
    record["b.0"] = [view(0.1, "b/0", 1, "", 0, "zero") | {"members": ["b/0"]}]
    record["faults"][:0] = [fault(0.2, 8, "stop", "b"), start(0.3, 8, "b", "g")]


KILLED = change("faults", 5.1, do="kill")
OUTDATED = change("faults", 7.1, places={"b": {"g": 0.3 * SECOND}})
KILLED_BEFORE_SPENDING = both(add("faults", fault(7.3, 9, "kill", "b")), add("faults", start(7.5, 9, "b", "g")))
GROUP_CASES = [
    ("one-primary", both(unread, KILLED)),
    ("one-primary", both(unread, resumed_earlier, KILLED)),
    ("one-primary", both(resumed_earlier, OUTDATED)),
    ("one-primary", both(unread, resumed_earlier, OUTDATED)),
    ("one-primary", resume_with(members=["a/2"])),
    ("one-primary", drop("faults", 7.1)),
    ("one-primary", change("faults", 7.1, places={"b": {}})),
    ("one-primary", change("faults", 7.1, places={"b": {"another": 7 * SECOND}})),
    ("one-primary", drop("faults", 7.2)),
    ("one-primary", KILLED),
    ("one-primary", add("faults", start(7.5, 9, "b"))),
    ("resumed-views-lose-nothing", resume_with(**state(0, 0))),
    ("resumed-views-lose-nothing", resume_with(**state(1, 1))),
    ("resumed-views-lose-nothing", resume_with(**state(2, 1 + 3))),
    ("resumed-views-lose-nothing", resume_with(**state(3, 1 + 1 + 2))),
    ("resumed-views-lose-nothing", both(resume_with(**state(3, 6)), add("a.1", told(4.1, "refused", 3)))),
    ("stops-lose-no-send", change("faults", 14, lossless=True)),
    ("stops-lose-no-send", change("a.3", 13, **state(2, 3))),
]


def cache_record():
    """After the second stop it has halted, and lacks a sale that was made after its one keeper was stopped."""
    faults = [
        line(3, "sales", group="g", sold=9, lost={}),
        restart(1, 4, "abc", True),
        fault(7, 1, "stop", "a"),
    ]
    faults += [line(9, "resume", group="g"), line(10, "sales", group="g", sold=9, lost={"late": 8 * SECOND})]
    return {"faults": [*faults, restart(5, 11, "a", False), line(12, "end")]}


def judge_cache(record):
    return rule(stops.CACHE_JUDGES, Requests(PLAN, Timeline(record["faults"]), [], []))


CACHE_CASES = [
    ("stops-lose-no-sale", change("faults", 3, lost={"any": 2 * SECOND})),
    ("stops-lose-no-sale", add("faults", line(2, "resume", group="g"))),
    ("stops-lose-no-sale", drop("faults", 9)),
    ("stops-lose-no-sale", change("faults", 10, lost={"early": 6 * SECOND})),
]


class Doctored(Trial):
    def test_group(self):
        self.hold(group_record, judge_group, GROUP_CASES)

    def test_cache(self):
        self.hold(cache_record, judge_cache, CACHE_CASES)

    def test_a_restart_that_is_not_provable_may_halt_and_may_lose_no_sale(self):
        for lost, broken in (({}, 0), ({"late": 8 * SECOND}, 1)):
            record = cache_record()
            both(change("faults", 11, lossless=True, provable=False), change("faults", 10, lost=lost))(record)
            self.assertEqual(judge_cache(record)["stops-lose-no-sale"].broken, broken)

    def test_a_member_that_read_no_view_does_not_count_if_it_may_have_been_killed(self):
        for faults, broken in (([], 0), ([start(7.5, 9, "b")], 1)):
            record = group_record() | {"b.1": [line(0.5, "reset"), line(6.1, "left")]}
            record["faults"] += faults
            self.assertEqual(judge_group(record)["one-primary"].broken, broken)

    def test_a_stopped_member_counts_although_it_read_no_view_or_a_later_life_was_killed(self):
        for doctor in (both(unread, resumed_earlier), KILLED_BEFORE_SPENDING, both(unread, KILLED_BEFORE_SPENDING)):
            doctor(record := group_record())
            self.assertEqual(judge_group(record)["one-primary"].broken, 0)

    def test_only_a_tied_send_may_be_skipped_and_only_uncommitted_and_for_a_view_that_nobody_read(self):
        for number, tied, is_committed, broken in ((3, 1, 0, 0), (2, 1, 0, 1), (3, None, 0, 1), (3, 1, 1, 1)):
            record = group_record()
            both(resume_with(view=number, **state(2, 1 + 3)), change("a.1", 3, tied=tied))(record)
            if not is_committed:
                drop("a.1", 3.1)(record)
            self.assertEqual(judge_group(record)["resumed-views-lose-nothing"].broken, broken)

    def test_a_send_may_be_skipped_only_if_a_minority_can_have_refused_it_unheard(self):
        def unheard(record):
            both(resume_with(**state(2, 1 + 3)), drop("a.1", 3.1))(record)

        def minority(start, end):
            return both(add("a.1", line(start, "minority")), add("a.1", line(end, "primary")))

        for doctor, broken in (
            (both(unheard, minority(3.2, 3.5)), 0),
            (both(unheard, minority(2.4, 2.5)), 1),
            (both(unheard, add("a.1", line(3.2, "minority"))), 1),
            (both(unheard, minority(3.2, 3.5), add("b.1", deliver(3.3, 2))), 1),
            (both(resume_with(**state(2, 1 + 3)), minority(3.2, 3.5)), 1),
        ):
            doctor(record := group_record())
            self.assertEqual(judge_group(record)["resumed-views-lose-nothing"].broken, broken)

    def test_a_tied_send_that_somebody_delivered_was_not_refused(self):
        record = group_record()
        both(resume_with(view=3, **state(2, 1 + 3)), change("a.1", 3, tied=1), drop("a.1", 3.1))(record)
        add("b.1", deliver(3.2, 2))(record)
        self.assertEqual(judge_group(record)["resumed-views-lose-nothing"].broken, 1)

    def test_the_audit_is_overruled_only_for_a_majority_that_saved(self):
        for doctor, still_broken in ((both(), 0), (drop("faults", 7.1), 1)):
            doctor(record := group_record())
            audit.allow_for_resuming(verdict := Verdict(1, 1), history_of(record))
            self.assertEqual(verdict.broken, still_broken)
