"""Counts what befell a group while it was a grid. The other judges say whether it behaved."""

from bisect import bisect_right

from .history import History
from .verdict import Verdict
from .views import lists_an_earlier_victim, newest

SMALLEST = 10
# A full run needs this many of each, and this share of all faults, in every group that is meant to be a grid.
WANTED = ("kill", "crash in a flush", "pause", "partial cut", "one-way cut", "slow", "slow-link", "join")
LEAST, LEAST_SHARE = 3, 1 / 3


def _is_grid(history: History, changes: list[tuple[float, str]], t: float) -> bool:
    """A new epoch ends a grid, and a small view suspends it, without a word in the log."""
    index = bisect_right(changes, t, key=lambda change: change[0])
    if not index or changes[index - 1][1] != "grid":
        return False
    then, now = newest(history, changes[index - 1][0]), newest(history, t)
    return then.view[0] == now.view[0] and len(now.members) >= SMALLEST


def _kinds(history: History, fault: dict) -> list[str]:
    kinds = [fault["kind"]]
    if fault["kind"] == "cut":
        kinds += ["partial cut"] * (not {*fault["servers"], *fault["from"]} >= set(history.group.roster))
        kinds += ["one-way cut"] * (fault["direction"] != "both")
    if fault.get("in_flush") and lists_an_earlier_victim(history, newest(history, fault["t"]), fault):
        kinds.append("crash in a flush")
    return kinds


def count(history: History, changes: list[tuple[float, str]]) -> Verdict:
    verdict = Verdict()
    for fault in history.timeline.faults:
        if fault.get("only", history.group.name) == history.group.name:
            verdict.figures["out of"] += 1
            if _is_grid(history, changes, fault["began"]):
                verdict.checked += 1
                verdict.figures.update(_kinds(history, fault))
    for (epoch, number), (stay, *_) in history.views.items():
        if (before := history.views.get((epoch, number - 1))) and _is_grid(history, changes, stay.t - 1):
            verdict.figures["join"] += len(set(stay.members) - set(before[0].members))
    verdict.figures["changes of shape"] = len(changes)
    return verdict


def lacking(verdict: Verdict) -> list[str]:
    few = [kind for kind in WANTED if verdict.figures[kind] < LEAST]
    return few + ["faults"] * (verdict.checked < LEAST_SHARE * verdict.figures["out of"])
