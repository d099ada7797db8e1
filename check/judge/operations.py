"""What an operator's edits and commands may do to a group, as its clients see it."""

import re
from bisect import bisect_left
from itertools import pairwise

from ..record import NEVER, SECOND
from .history import History, Stay, server_of
from .messages import LAG
from .requests import Requests
from .timeline import DEADLINE, Timeline
from .verdict import Verdict


def _no_long_gap(window: dict, successes: list[int], verdict: Verdict) -> None:
    gap = max(b - a for a, b in pairwise([window["began"], *sorted(successes), window["t"]]))
    verdict.expect(gap <= DEADLINE, "nothing succeeded for %s us of %s", gap, window)
    verdict.figures["spells of over 5 s"] += window["t"] - window["began"] > DEADLINE
    verdict.figures["most ms without a success"] = max(
        verdict.figures["most ms without a success"], gap // 1000
    )


def _edits_alone(timeline: Timeline) -> list[dict]:
    return [window for window in timeline.lines["serving"] if window.get("edit_alone")]


def _sends(history: History, start: float, end: float):
    for member in history.members.values():
        first, last = (bisect_left(member.sends, t, key=lambda send: send.t) for t in (start, end))
        for send in member.sends[first:last]:
            yield member, send


def members_keep_going(history: History, verdict: Verdict):
    """While a majority is up and connected, sends become stable, and no unharmed member's waits 5 s."""
    for window in history.timeline.lines["serving"]:
        end, successes = window["t"], []
        for member, send in _sends(history, window["began"], end):
            successes += [t for ev, t, _ in send.outcomes if ev == "stable" and t < end]
            if server_of(member.name) not in window["harmed"]:
                wait = min([end, *(t for _, t, _ in send.outcomes)]) - send.t
                verdict.expect(wait <= DEADLINE, "%s waited %s us for %s, in %s", member, wait, send, window)
        _no_long_gap(window, successes, verdict)


def cache_keeps_going(requests: Requests, verdict: Verdict):
    """The same for the cache's writes, and for requests to any unharmed server, whatever its file says."""
    for window in requests.timeline.lines["serving"]:
        start, end = window["began"], window["t"]
        for group in requests.plan.groups:
            mine = [request for request in requests.begun(start, end) if request.group == group.name]
            for request in (request for request in mine if request.server not in window["harmed"]):
                wait = min(request.end, end) - request.began
                verdict.expect(wait <= DEADLINE, "%s waited %s us, in %s", request, wait, window)
            writes = [r.end for r in mine if r.command[0] == "INCR" and not r.error and r.end < end]
            _no_long_gap(window, writes, verdict)


def edits_keep_the_state(history: History, verdict: Verdict):
    """An edit with no fault ends no epoch. Shrinking to one server may, but then nothing is lost."""
    for window in _edits_alone(history.timeline):
        sole = window.get("sole") == history.group.name
        new = [first for first, *_ in history.epochs.values() if window["began"] < first.t < window["t"]]
        right = all(sole and first.origin == "nothing-lost" for first in new)
        verdict.expect(right, "%s began a new epoch, in %s", new, window)
        verdict.figures["shrunk to one"] += sole


def edits_fail_no_request(requests: Requests, verdict: Verdict):
    """An edit with no fault never halts a group, and fails no request unless it shrinks to one server."""
    for window in _edits_alone(requests.timeline):
        start, end = window["began"], window["t"]
        for group in requests.plan.groups:
            staying = requests.timeline.staying(group, start, end)
            evicted = any(
                start <= t <= end and s in staying and g == group.name for t, s, g in requests.warnings
            )
            excused = evicted or window.get("sole") == group.name
            verdict.figures["only held to not halting"] += excused
            for request in requests.begun(start, end):
                if request.group == group.name and request.end < end:
                    right = not request.error or excused and request.error != "HALTED"
                    verdict.expect(right, "%s, in %s", request, window)


def leaves_only_when_told(history: History, verdict: Verdict):
    """A client reads `left` only if it was stopped, or its server's file had the group without the server."""
    timeline, name = history.timeline, history.group.name
    for process in (process for process in history.processes if process.left):
        server, t = process.name.partition(".")[0], process.left
        stopped = any(fault["t"] > process.first for fault in timeline.hits(server, 0, t, ("stop",)))
        bout = max((bout["t"] for bout in timeline.lines["bout"] if bout["t"] < t - LAG), default=0)
        handed = [file for file in timeline.lines["file"] if server in file["servers"] and file["t"] < t]
        recent = [f for f in handed if f["t"] < bout][-1:] + [f for f in handed if f["t"] >= bout]
        taken_off = any(server not in file["rosters"].get(name, [server]) for file in recent)
        verdict.expect(stopped or taken_off, "%s read `left` at t=%s", process.name, t)
        verdict.figures["taken off a roster"] += not stopped


def _is_last_gasp(timeline: Timeline, stay: Stay, since: float) -> bool:
    """Whether a killed server's client read this view while that restart was still waiting for it to end.

    Servers are killed one by one, so the last may rightly install a view without the first.
    """
    process = stay.member.process
    return any(
        process.first < undo["began"] == since and stay.t < undo["t"] and process.server in undo["disks"]
        for undo in timeline.lines["undo"]
    )


def members_wait_for_an_order(history: History, verdict: Verdict):
    """Servers that remember nothing, or lack an answer that they need, install no view before an operator acts."""
    for since, order in history.timeline.waits(history.group):
        early = [stay for stay in history.stays if since < stay.t < order]
        early = [stay for stay in early if not _is_last_gasp(history.timeline, stay, since)]
        verdict.expect(not early, "%s, though it had had to wait since t=%s", early[:1], since)


def cache_waits_for_an_order(requests: Requests, verdict: Verdict):
    """Nor do they answer. Unless it is the fleet's first start, they then wait for `RESUME` too."""
    for group in requests.plan.groups:
        resumes = [line["began"] for line in requests.resumes(group.name)]
        for since, order in requests.timeline.waits(group):
            until = min((t for t in resumes if t > order), default=NEVER) if since else order
            early = [r for r in requests.begun(since, until) if r.group == group.name and r.end < until]
            answered = [request for request in early if not request.error]
            verdict.expect(not answered, "%s, though it had had to wait since t=%s", answered[:1], since)


def orders_follow_their_plan(history: History, verdict: Verdict):
    """A `force` that succeeds has printed a plan. The next epoch begins with that founder, and only participants."""
    for line in history.timeline.lines["command"]:
        if line["arguments"][:2] == ["force", history.group.name] and line["status"] == 0:
            plan = dict(re.findall(r"^ +(Founder|Participants): +(.*)$", line["said"], re.MULTILINE))
            first = next((first for first, *_ in history.epochs.values() if first.t > line["began"]), None)
            servers = set(map(server_of, first.members if first else ()))
            participants = set(re.findall(r"(\w+) \(", plan.get("Participants", "")))
            verdict.expect(plan.get("Founder") in servers and servers <= participants, "%s: %s", first, line)


def rival_members_stop(history: History, verdict: Verdict):
    """From 5 s after two primaries can talk, nothing is stable in either. The next epoch admits a loss."""
    for rivals in history.timeline.rivals(history.group.name):
        late = [s for _, s in _sends(history, rivals["healed"] + DEADLINE, rivals["t"]) if s.when("stable")]
        verdict.expect(not late, "%s, after %s", late[:1], rivals)
        forced, after = (
            next((first for first, *_ in history.epochs.values() if first.t > t), None)
            for t in (rivals["began"], rivals["healed"])
        )
        for first in (forced, after):
            verdict.expect(first and first.origin == "may-have-lost", "%s, after %s", first, rivals)
        verdict.expect(after and after.t > rivals["t"], "%s, before either side was discarded", after)


def rival_caches_stop(requests: Requests, verdict: Verdict):
    """From 5 s after two primaries can talk, nobody is answered until one is discarded and `RESUME` is sent."""
    for rivals in requests.timeline.lines["rivals"]:
        group = rivals["group"]
        resumes = [line["began"] for line in requests.resumes(group)]
        until = min((t for t in resumes if t > rivals["t"]), default=NEVER)
        for request in requests.begun(rivals["healed"] + DEADLINE, until):
            if request.group == group and request.end < until:
                verdict.expect(request.error, "%s, after %s", request, rivals)


def old_frames_are_no_majority(history: History, verdict: Verdict):
    """A member whose peers are all frozen does not come out of its minority."""
    for fault in (fault for fault in history.timeline.faults if fault.get("frozen") == history.group.name):
        start, end = fault["t"] + SECOND, fault["until"]
        for member in history.members.values():
            if server_of(member.name) not in fault["servers"]:
                for since, until in member.minorities:
                    if since < end and start < until and start < member.excluded:
                        verdict.expect(until > end, "%s had a majority at t=%s, in %s", member, until, fault)


GROUP_JUDGES = [
    members_keep_going,
    edits_keep_the_state,
    leaves_only_when_told,
    members_wait_for_an_order,
    orders_follow_their_plan,
    rival_members_stop,
    old_frames_are_no_majority,
]
CACHE_JUDGES = [cache_keeps_going, edits_fail_no_request, cache_waits_for_an_order, rival_caches_stop]
