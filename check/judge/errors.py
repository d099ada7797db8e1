"""When the cache must answer with an error, and when it must not."""

from collections import defaultdict

from ..record import NEVER, SECOND
from .paths import PATIENCE
from .requests import Request, Requests
from .timeline import DEADLINE, Timeline
from .verdict import Verdict

DOCUMENTED = (None, "CLUSTERDOWN", "LOADING", "INDOUBT", "HALTED", "LOST")
DEADLY = ("kill", "vanish", "stop")


def known_errors(requests: Requests, verdict: Verdict):
    for request in requests.all:
        known = request.error in DOCUMENTED or request.error == "BUSY" and request.has_deadline
        verdict.expect(known, "%s", request)
        verdict.figures[request.error or "answered"] += 1
    verdict.figures["halts resumed"] = len(requests.timeline.lines["resume"])


def minority_errs(requests: Requests, verdict: Verdict):
    for fault in requests.timeline.faults:
        if fault["do"] == "cut" and fault.get("alone") and len(fault["servers"]) == 1:
            for request in requests.begun(fault["t"], fault["until"]):
                if request.server in fault["servers"] and request.end < fault["until"]:
                    verdict.expect(request.error, "answered while cut off: %s", request)


def _must_evict_no_bystander(timeline: Timeline, fault: dict, t: float) -> bool:
    """Whether the driver was then watching this fault, and saw no server starved."""
    return any(
        watch["id"] == fault["id"] and t < watch["t"] and watch["server_waited"] <= PATIENCE / 2
        for watch in timeline.lines["watch"]
    )


def view_changes_only_delay(requests: Requests, verdict: Verdict):
    """While a lone fault holds a minority of a group, the other servers fail none of its requests."""
    for group in requests.plan.groups:
        for fault, end in requests.timeline.lone_faults(group):
            hit = fault["servers"]
            upsets = [
                t
                for t, server, troubled in requests.warnings
                if fault["began"] <= t <= end
                and server not in hit
                and (troubled == group.name or requests.plan.managed)  # any group may then hold its keys
            ]
            # A starved machine evicts others too, which is allowed.
            if upsets and not _must_evict_no_bystander(requests.timeline, fault, min(upsets)):
                verdict.figures["left out for another eviction"] += 1
                continue
            for request in requests.begun(fault["began"] - SECOND // 5, end):
                if request.group == group.name and request.server not in hit and request.end < end:
                    verdict.expect(not request.error, "%s, during %s", request, fault)


def connections_last(requests: Requests, verdict: Verdict):
    """A client loses its connection only to a fault that ended the server."""
    restarted = {undo["id"]: undo["t"] for undo in requests.timeline.lines["undo"]}
    deaths = [fault for fault in requests.timeline.faults if fault["do"] in DEADLY]
    opened = {(it.server, it.connection): it.began for it in reversed(requests.all)}
    for request in (request for request in requests.all if request.error == "LOST"):
        # A restart waits for a graceful stop to end, and a client may notice a closed connection late.
        ended = any(
            request.server in fault["servers"]
            and fault["began"] <= request.end
            and (
                request.began <= max(fault["until"] + SECOND, restarted.get(fault["id"], NEVER))
                or opened[request.server, request.connection] < fault["began"]
            )
            for fault in deaths
        )
        verdict.expect(ended, "%s, from a server that nobody had ended", request)


def _spares(timeline: Timeline, halted: Request, request: Request) -> bool:
    """A mistakenly forced server halts by itself, and the other side cannot know until they have met.

    Once the cut has healed, a server that is in neither side may forward to either.
    """
    for rivals in timeline.rivals(halted.group):
        alone, met = rivals["alone"], rivals["healed"] + DEADLINE
        forwarded = halted.server not in rivals["gone"] and halted.end > rivals["healing"]
        if rivals["forced"] < halted.end < met and (halted.server == alone or forwarded):
            return request.server != alone and request.began < met
    return False


def halted_until_resumed(requests: Requests, verdict: Verdict):
    """Once anyone has been told `HALTED`, nobody is answered until an operator has spoken."""
    for group in requests.plan.groups:
        resumes = requests.resumes(group.name)
        halts = defaultdict(list)  # for each next RESUME, the requests that were told HALTED before it
        for request in (r for r in requests.all if r.error == "HALTED" and r.group == group.name):
            until = next((line["began"] for line in resumes if line["t"] > request.began), NEVER)
            halts[until].append(request)
        for until, told in halts.items():
            start = min(request.end for request in told)
            verdict.figures["restarts while halted"] += sum(
                start < undo["began"] < until and server in group.roster
                for undo in requests.timeline.lines["undo"]
                for server in undo.get("disks", ())
            )
            for request in requests.begun(start, until):
                if request.group == group.name and request.end < until:
                    binding = (
                        halted
                        for halted in told
                        if halted.end <= request.began and not _spares(requests.timeline, halted, request)
                    )
                    halted = None if request.error else next(binding, None)
                    verdict.expect(not halted, "%s, and then answered: %s", halted, request)


JUDGES = [known_errors, minority_errs, view_changes_only_delay, connections_last, halted_until_resumed]
