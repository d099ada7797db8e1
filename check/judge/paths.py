"""Trouble that must cost nobody their place: a dead or slow path, and a brief pause."""

import re

from ..record import NEVER, SECOND
from .history import History, Stay, server_of
from .messages import HELD_UP
from .verdict import Verdict
from .views import newest

PATIENCE = SECOND // 5  # the default `evict_after_ms`
DIRECT = 9  # in a view up to this size every path is in use, so a dead one must be noticed
LEFT_OUT = "left out for a starved machine"
# A full run may leave out at most this share of a judge's bouts.
MOST_LEFT_OUT = 1 / 10


def _links(fault: dict, view: Stay) -> list[tuple[str, str]]:
    """The paths between members that the fault spoils; none, if that leaves one without a direct majority."""
    servers = set(map(server_of, view.members))
    far = fault.get("from") or fault["far"]
    links = [(a, b) for a in fault["servers"] for b in far if a in servers and b in servers]
    worst = max(sum(server in link for link in links) for server in servers)
    return links if 2 * (len(servers) - worst) > len(servers) else []


def _upsets(history: History, view: Stay, watch: dict) -> list:
    """The views that began during the watch, except any that only admitted a joiner; and the minorities."""
    found, before = [], view
    for first, *_ in history.views.values():
        if watch["began"] < first.t < watch["t"]:
            found += [first] * (not set(before.members) < set(first.members))
            before = first
    for member in (history.members[name] for name in view.members if name in history.members):
        found += [(member, since) for since, _ in member.minorities if watch["began"] < since < watch["t"]]
    return found


def _undisturbed(history: History, view: Stay, watch: dict, margin: float, verdict: Verdict) -> bool:
    """An upset is excused only if the kernel kept a server waiting for the margin, or a client never idled."""
    upsets = _upsets(history, view, watch)
    starved = watch["server_waited"] > margin or watch["client_saturated"]
    if upsets and starved and not history.group.evict_after_ms:
        verdict.figures[LEFT_OUT] += 1
    else:
        verdict.expect(not upsets, "%s, after %s, in %s", upsets[:3], view, watch)
    return not upsets


def _watched(history: History, kinds: tuple[str, ...]):
    faults = {fault["id"]: fault for fault in history.timeline.faults}
    for watch in history.timeline.lines["watch"]:
        if (fault := faults[watch["id"]])["kind"] in kinds:
            yield watch, fault, newest(history, watch["began"])


def paths_evict_nobody(history: History, verdict: Verdict):
    """While each member has direct paths to a majority, there is no new view and no minority."""
    for watch, fault, view in _watched(history, ("cut", "slow-link")):
        if _links(fault, view):
            _undisturbed(history, view, watch, PATIENCE / 2, verdict)
            verdict.figures[fault["kind"]] += 1


def paths_are_gone_around(history: History, verdict: Verdict):
    """Nor does the group wait for the path: what is sent 3 s before it heals is stable before it heals."""
    for watch, fault, view in _watched(history, ("cut",)):
        if _links(fault, view) and not _upsets(history, view, watch):
            for member in (history.members[name] for name in view.members if name in history.members):
                for seq, send in member.sends_between(fault["t"], fault["until"] - HELD_UP):
                    right = send.tied is not None or (send.when("stable") or NEVER) < fault["until"]
                    verdict.expect(right, "%s#%s, %s, during %s", member, seq, send, fault)


def paths_are_named(history: History, verdict: Verdict):
    """`status` names one end of each dead path, as a link that is dead or slow."""
    for watch, fault, view in _watched(history, ("cut",)):
        if watch["group"] == history.group.name and not _upsets(history, view, watch):
            named = set(re.findall(r"link to (\w+): dead or slow", watch["said"]))
            unnamed = [link for link in _links(fault, view) if named.isdisjoint(link)]
            if len(view.members) <= DIRECT:
                verdict.expect(not unnamed, "%s is not named in %s", unnamed, watch)
            else:
                verdict.figures["in a large view, " + ("not all named" if unnamed else "all named")] += 1


def paths_keep_no_joiner_out(history: History, verdict: Verdict):
    """A server that restarts behind a dead path reads a view of the whole roster before the path heals."""
    for fault in (fault for fault in history.timeline.faults if fault.get("joiner") == history.group.name):
        roster = set(history.timeline.wanted(history.group, fault["t"]).roster)
        admitted = any(
            fault["t"] < stay.t < fault["until"]
            and stay.member.process.server in fault["servers"]
            and set(map(server_of, stay.members)) == roster
            for stay in history.stays
        )
        verdict.expect(admitted, "it was kept out by %s", fault)


def brief_pauses_change_no_view(history: History, verdict: Verdict):
    """A pause of 150 ms. The driver may be late to end it, which leaves less of the patience as a margin."""
    undone = {undo["id"]: undo["t"] for undo in history.timeline.lines["undo"]}
    for watch, fault, view in _watched(history, ("pause",)):
        if any(server_of(name) in fault["servers"] for name in view.members):
            _undisturbed(history, view, watch, PATIENCE - (undone[fault["id"]] - fault["began"]), verdict)


def too_many_left_out(verdict: Verdict) -> bool:
    return verdict.figures[LEFT_OUT] > MOST_LEFT_OUT * (verdict.checked + verdict.figures[LEFT_OUT])


JUDGES = [
    paths_evict_nobody,
    paths_are_gone_around,
    paths_are_named,
    paths_keep_no_joiner_out,
    brief_pauses_change_no_view,
]
