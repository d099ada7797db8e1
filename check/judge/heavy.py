"""Counts what befell a group while its traffic was heavy. The other judges say whether it behaved."""

from bisect import bisect_right

from ..record import SECOND
from .history import History
from .verdict import Verdict
from .views import lists_an_earlier_victim, newest

SMALLEST = 10
JUST_BEFORE = (
    SECOND // 5
)  # a client reads a view later than its server installs it, and starts as light again
# A full run needs this many of each, and this share of all faults, in every group that carries heavy traffic.
WANTED = ("kill", "crash in a flush", "pause", "partial cut", "one-way cut", "slow", "slow-link", "join")
LEAST, LEAST_SHARE = 3, 1 / 3
TURNS = {"heavy": "turns for heavy traffic", "stalled": "turns for a stall", "light": "turns back"}

Changes = dict[str, list[tuple[float, str]]]  # for each server


def _is_heavy(history: History, changes: Changes, t: float) -> bool:
    """Whether most of a large view had last taken a short beat. What an earlier member logged does not count."""
    view, turned = newest(history, t), 0
    for member in (history.members[name] for name in view.members if name in history.members):
        own = [it for it in changes.get(member.process.server, []) if it[1] != "stalled"]
        if index := bisect_right(own, t, key=lambda change: change[0]):
            when, change = own[index - 1]
            turned += change == "heavy" and when > member.stays[0].t
    return len(view.members) >= SMALLEST and 2 * turned > len(view.members)


def _kinds(history: History, fault: dict) -> list[str]:
    kinds = [fault["kind"]]
    if fault["kind"] == "cut":
        kinds += ["partial cut"] * (not {*fault["servers"], *fault["from"]} >= set(history.group.roster))
        kinds += ["one-way cut"] * (fault["direction"] != "both")
    if fault.get("in_flush") and lists_an_earlier_victim(history, newest(history, fault["t"]), fault):
        kinds.append("crash in a flush")
    return kinds


def count(history: History, changes: Changes) -> Verdict:
    verdict = Verdict()
    for fault in history.timeline.faults:
        if fault.get("only", history.group.name) == history.group.name:
            verdict.figures["out of"] += 1
            if _is_heavy(history, changes, fault["began"]):
                verdict.checked += 1
                verdict.figures.update(_kinds(history, fault))
    for (epoch, number), (stay, *_) in history.views.items():
        before = history.views.get((epoch, number - 1))
        if before and _is_heavy(history, changes, max(before[0].t, stay.t - JUST_BEFORE)):
            verdict.figures["join"] += len(set(stay.members) - set(before[0].members))
    verdict.figures.update(TURNS[change] for own in changes.values() for _, change in own if change in TURNS)
    return verdict


def lacking(verdict: Verdict) -> list[str]:
    few = [kind for kind in (*WANTED, *TURNS.values()) if verdict.figures[kind] < LEAST]
    return few + ["faults"] * (verdict.checked < LEAST_SHARE * verdict.figures["out of"])
