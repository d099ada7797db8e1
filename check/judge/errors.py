"""When the cache must answer with an error, and when it must not."""

from bisect import bisect_left

from ..record import NEVER, SECOND
from .requests import Request, Requests
from .verdict import Verdict

DOCUMENTED = (None, "CLUSTERDOWN", "LOADING", "INDOUBT", "HALTED", "LOST")


def _begun(requests: Requests, start: float, end: float) -> list[Request]:
    first, last = (bisect_left(requests.all, t, key=lambda request: request.began) for t in (start, end))
    return requests.all[first:last]


def known_errors(requests: Requests, verdict: Verdict):
    for request in requests.all:
        verdict.expect(request.error in DOCUMENTED, "%s", request)
        verdict.figures[request.error or "answered"] += 1
    verdict.figures["halts resumed"] = len(requests.timeline.lines["resume"])


def minority_errs(requests: Requests, verdict: Verdict):
    for fault in requests.timeline.faults:
        if fault["do"] == "cut" and fault.get("alone") and len(fault["servers"]) == 1:
            for request in _begun(requests, fault["t"], fault["until"]):
                if request.server in fault["servers"] and request.end < fault["until"]:
                    verdict.expect(request.error, "answered while cut off: %s", request)


def view_changes_only_delay(requests: Requests, verdict: Verdict):
    """While a lone fault holds a minority of a group, the other servers fail none of its requests."""
    bouts = [bout["t"] for bout in requests.timeline.lines["bout"]] + [NEVER]
    for fault in requests.timeline.faults:
        if not fault.get("alone"):
            continue
        hit, end = set(fault["servers"]), bouts[bisect_left(bouts, fault["t"])]
        troubled = {
            group
            for t, server, group in requests.warnings
            if fault["began"] <= t <= end and server not in hit
        }
        for group in requests.plan.groups:
            if 2 * len(hit.intersection(group.roster)) >= len(group.roster):
                continue
            if group.name in troubled:  # a starved machine evicts others too, which is allowed
                verdict.figures["left out for another eviction"] += 1
                continue
            for request in _begun(requests, fault["began"] - SECOND // 5, end):
                if request.group == group.name and request.server not in hit and request.end < end:
                    verdict.expect(not request.error, "%s, during %s", request, fault)


JUDGES = [known_errors, minority_errs, view_changes_only_delay]
