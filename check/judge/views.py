"""Views, epochs, barriers, state transfer and the five-second deadlines."""

import re
from collections import Counter, defaultdict
from itertools import pairwise

from ..record import NEVER, SECOND
from .history import History, Stay, last_view, server_of
from .resuming import resumed
from .timeline import DEADLINE, KILLS
from .verdict import Verdict


def one_story(history: History, verdict: Verdict):
    for first, *others in history.views.values():
        for stay in others:
            verdict.expect(stay.members == first.members, "%s and %s disagree", first, stay)
    for stay in history.stays:
        verdict.expect(stay.member.name in stay.members, "%s is not listed", stay)
        if stay.next:
            verdict.expect(stay.next.view[1] == stay.view[1] + 1, "%s went on to %s", stay, stay.next)
            kept = [name for name in stay.members if name in stay.next.members]
            verdict.expect(stay.next.members[: len(kept)] == kept, "%s is not oldest first", stay.next)
    verdict.figures["views"] = len(history.views)


def one_primary(history: History, verdict: Verdict):
    for (epoch, number), (stay, *_) in history.views.items():
        if before := history.views.get((epoch, number - 1)):
            kept = set(before[0].members).intersection(stay.members) | resumed(history, before[0], stay)
            verdict.expect(2 * len(kept) > len(before[0].members), "%s keeps only %s", stay, kept)
    for fault in history.timeline.faults:
        # It counts only if the flush that the victim was seen in had not ended when it died.
        if fault.get("in_flush") and fault["servers"][0] in history.group.roster:
            old = newest(history, fault["t"])
            verdict.figures["crashes in a flush"] += lists_an_earlier_victim(history, old, fault)


def lists_an_earlier_victim(history: History, stay: Stay, fault: dict) -> bool:
    first = next(f for f in history.timeline.faults if f["id"] == fault["id"] - 1)
    return not set(first["servers"]).isdisjoint(map(server_of, stay.members))


def newest(history: History, t: float) -> Stay:
    """By number, since a slow application can be the first to hear of a view that is already over."""
    epoch = next(stays for stays in reversed(history.epochs.values()) if stays[0].t <= t)
    return max((stay for stay in epoch if stay.t <= t), key=lambda stay: stay.view)


def recovery(history: History, verdict: Verdict):
    """After a lone fault, in 5 s, a majority has a view without the rest, and the rest know it."""
    for fault in history.timeline.faults:
        due = fault["t"] + DEADLINE
        if not fault.get("alone") or fault["until"] < due:
            continue
        listed = set(newest(history, fault["t"]).members)
        hit = {name for name in listed if server_of(name) in fault["servers"]}
        if hit == listed and fault["do"] == "cut":  # it runs past this group, which must keep its majority
            lost = [n for n in listed if n in history.members and history.members[n].in_minority(due)]
            verdict.expect(not lost, "%s had no majority 5 s after %s", lost, fault)
            continue
        for side in [listed - hit] + [hit] * (fault["do"] == "cut") if hit else ():
            members = [history.members[name] for name in side if name in history.members]
            if 2 * len(side) <= len(listed):
                for member in members:
                    knows = member.excluded <= due or member.in_minority(due)
                    verdict.expect(knows, "%s knew of no minority 5 s after %s", member, fault)
                continue
            new = {
                member: next(
                    (
                        s.t
                        for s in member.stays
                        if s.t > fault["began"] and not (listed - side) & set(s.members)
                    ),
                    NEVER,
                )
                for member in members
            }
            late = [member for member, t in new.items() if min(t, member.excluded) > due]
            verdict.expect(not late and min(new.values()) <= due, "no view at %s 5 s after %s", late, fault)
            slowest = max((t for t in new.values() if t != NEVER), default=fault["t"]) - fault["t"]
            verdict.figures["most ms to a view"] = max(verdict.figures["most ms to a view"], slowest // 1000)


def _ends_of_views(history: History, server: str) -> dict[tuple[str, int], float]:
    """When a later view or epoch was first installed.

    A mistakenly forced epoch ends the one before it only when the two must have met, for the servers that
    were named as gone. It ends then itself.
    """
    ended, newer_epoch = {}, NEVER
    for name, epoch in reversed(history.epochs.items()):
        rivals = history.misforced.get(name)
        soonest = met = min(newer_epoch, rivals["healed"] + DEADLINE if rivals else NEVER)
        for view in sorted({stay.view for stay in epoch}, reverse=True):
            ended[view], soonest = soonest, min(soonest, history.views[view][0].t)
        newer_epoch = met if rivals and server in rivals["gone"] else soonest
    return ended


def barriers(history: History, verdict: Verdict):
    ended = {}  # for each server, since not all of them can know of a mistaken `force`
    for barrier in history.barriers:
        if (server := barrier["server"]) not in ended:
            ended[server] = _ends_of_views(history, server)
        end = ended[server][barrier["epoch"], barrier["view"]]
        verdict.expect(not barrier["passed"] or barrier["began"] <= end, "ended at t=%s: %s", end, barrier)
        verdict.figures["passed"] += barrier["passed"]
        verdict.figures["begun after their view had ended"] += barrier["began"] > end


def barriers_pass(history: History, verdict: Verdict):
    """Outside a minority, a barrier is refused only for good: no later one on that view passes."""
    passed = defaultdict(int)
    for barrier in (barrier for barrier in history.barriers if barrier["passed"]):
        key = barrier["me"], barrier["epoch"], barrier["view"]
        passed[key] = max(passed[key], barrier["began"])
    verdict.expect(passed, "no barrier ever passed")
    for barrier in (barrier for barrier in history.barriers if not barrier["passed"] and barrier["me"]):
        later = passed[barrier["me"], barrier["epoch"], barrier["view"]]
        spells = history.members[barrier["me"]].minorities
        cut_off = any(start <= later + SECOND and barrier["began"] <= end for start, end in spells)
        verdict.expect(later < barrier["t"] or cut_off, "%s, and one begun at t=%s passed", barrier, later)


def state_transfer(history: History, verdict: Verdict):
    for first, *others in history.views.values():
        for stay in others:
            verdict.expect(stay.tally == first.tally, "%s and %s differ in state", first, stay)
    for snapshot in history.snapshots:
        verdict.expect(snapshot["whole"], "damaged: %s", snapshot)
    verdict.figures["snapshots"] = len(history.snapshots)


def new_epochs(history: History, verdict: Verdict):
    """Only when the old one is dead, and from the most advanced state that is left."""
    rival = []  # the epoch that outlived a mistaken `force`, which the next must follow too
    for old, (founder, *_) in pairwise(history.epochs.values()):
        rivals = history.misforced.get(founder.view[0])
        for epoch in (*rival, old):
            _follows(history, epoch, founder, rivals["gone"] if rivals else [], verdict)
        rival = [old] if rivals else []
        verdict.figures["new epochs"] += 1


def _follows(history: History, old: list[Stay], founder: Stay, gone: list[str], verdict: Verdict):
    """Servers that a mistaken `force` named as `gone` are taken for dead."""
    t, view = founder.t, last_view([stay for stay in old if stay.member.process.server not in gone] or old)
    last = history.views[view][0]
    members = [history.members[name] for name in last.members if name in history.members]
    alive = [m for m in members if min(m.excluded, m.process.last) > t and m.process.server not in gone]
    verdict.expect(2 * len(alive) <= len(last.members), "%s, though %s lived", founder, alive)
    verdict.expect(last.t < t, "%s after %s", last, founder)
    for process in (p for p in history.processes if p.first < t < p.last and p.server not in gone):
        stay = next((stay for stay in reversed(process.stays) if stay.t < t), None)
        if stay and stay.view[0] == view[0] and not any(stay.t < r < t for r in process.resets):
            if _given_up(history, stay, last, founder):
                verdict.figures["states of retired servers given up by force"] += 1
            else:
                verdict.expect(founder.counts() >= stay.counts(), "%s has less than %s", founder, stay)


def _given_up(history: History, stay: Stay, last: Stay, founder: Stay) -> bool:
    """Whether an operator forced the group after the old epoch's last view, with that server off the roster.

    `force` keeps the best state of those that take part, so nobody can have asked that server.
    """
    timeline, group, server = history.timeline, history.group, stay.member.process.server
    asked = any(
        line["arguments"][:2] == ["force", group.name]
        and line["status"] == 0
        and last.t < line["began"] < founder.t
        and re.search(rf"Participants:.*\b{server} \(", line["said"])
        for line in timeline.lines["command"]
    )
    forced = any(last.t < t < founder.t for t in timeline.orders(group, ("force",)))
    retired = server not in timeline.staying(group, stay.t, founder.t)
    return forced and retired and not asked and founder.origin == "may-have-lost"


def stable_by_the_end(history: History, view: tuple[str, int]) -> Counter:
    counts = history.views[view][0].counts()
    for name in history.views[view][0].members:
        sends = history.members[name].sends if name in history.members else []
        here = [seq for seq, where in history.delivered_in[name].items() if where == view]
        counts[server_of(name)] += sum(sends[seq - 1].when("stable") is not None for seq in here)
    return counts


def origins(history: History, verdict: Verdict):
    old = None
    for epoch in history.epochs.values():
        founder = epoch[0]
        verdict.expect({stay.origin for stay in epoch} == {founder.origin}, "origins differ: %s", founder)
        verdict.figures[founder.origin] += 1
        if old and (before := [stay for stay in founder.member.process.stays if stay.t < founder.t]):
            epoch_name, number = last_view(old)
            verdict.figures["founders a view behind"] += before[-1].view == (epoch_name, number - 1)
        if old and founder.origin == "nothing-lost":
            lost = stable_by_the_end(history, last_view(old)) - founder.counts()
            verdict.expect(not lost, "%s says that nothing is lost, and lacks %s", founder, lost)
        elif old and founder.origin == "first-start":
            restarts = [
                undo for undo in history.timeline.lines["undo"] if old[0].t < undo["began"] < founder.t
            ]
            # A disk that was emptied remembers again as soon as its server installs a view.
            installed = {server_of(stay.member.name): stay.t for stay in old}
            wiped = {
                server
                for undo in restarts
                for server, disk in undo["disks"].items()
                if disk == "empty" and undo["t"] > installed.get(server, 0)
            }
            ordered = any(old[0].t < t < founder.t for t in history.timeline.orders(history.group, ("init",)))
            roster = history.timeline.wanted(history.group, founder.t).roster
            verdict.expect(ordered and wiped >= set(roster), "%s says first-start", founder)
        elif not old:
            verdict.expect(founder.origin == "first-start", "%s says %s", founder, founder.origin)
        old = epoch


def protocol(history: History, verdict: Verdict):
    """Only documented replies and events, in a possible order; and no client is dropped unbidden."""
    for name, line in history.oddities:
        verdict.expect(False, "%s: %s", name, line)
    for process in history.processes:
        server = process.name.partition(".")[0]
        deaths = history.timeline.hits(server, process.first, NEVER, (*KILLS, "stop"))
        death = next((fault for fault in deaths if fault["t"] > process.first), None)
        if death is None:
            taken_off = process.left and history.timeline.edits(history.group)  # `leaves_only_when_told`
            verdict.expect(
                process.last >= history.timeline.end or taken_off, "%s stops for no reason", process.name
            )
        elif death["kind"] in ("stop", "leave"):
            verdict.expect(process.left, "%s never read `left` after %s", process.name, death)


JUDGES = [
    one_story,
    one_primary,
    recovery,
    barriers,
    barriers_pass,
    state_transfer,
    new_epochs,
    origins,
    protocol,
]
