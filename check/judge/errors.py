"""When the cache must answer with an error, and when it must not."""

from ..record import NEVER, SECOND
from .requests import Requests
from .verdict import Verdict
from .views import DEADLINE

DOCUMENTED = (None, "CLUSTERDOWN", "LOADING", "INDOUBT", "HALTED", "LOST")
DEADLY = ("kill", "vanish", "stop")


def known_errors(requests: Requests, verdict: Verdict):
    for request in requests.all:
        verdict.expect(
            request.error in DOCUMENTED or request.error == "BUSY" and request.rushed, "%s", request
        )
        verdict.figures[request.error or "answered"] += 1
    verdict.figures["halts resumed"] = len(requests.timeline.lines["resume"])


def minority_errs(requests: Requests, verdict: Verdict):
    for fault in requests.timeline.faults:
        if fault["do"] == "cut" and fault.get("alone") and len(fault["servers"]) == 1:
            for request in requests.begun(fault["t"], fault["until"]):
                if request.server in fault["servers"] and request.end < fault["until"]:
                    verdict.expect(request.error, "answered while cut off: %s", request)


def view_changes_only_delay(requests: Requests, verdict: Verdict):
    """While a lone fault holds a minority of a group, the other servers fail none of its requests."""
    for group in requests.plan.groups:
        for fault, end in requests.timeline.lone_faults(group):
            hit = fault["servers"]
            if any(
                fault["began"] <= t <= end and server not in hit and troubled == group.name
                for t, server, troubled in requests.warnings
            ):  # a starved machine evicts others too, which is allowed
                verdict.figures["left out for another eviction"] += 1
                continue
            for request in requests.begun(fault["began"] - SECOND // 5, end):
                if request.group == group.name and request.server not in hit and request.end < end:
                    verdict.expect(not request.error, "%s, during %s", request, fault)


def connections_last(requests: Requests, verdict: Verdict):
    """A client loses its connection only to a fault that ended the server."""
    restarted = {undo["id"]: undo["t"] for undo in requests.timeline.lines["undo"]}
    deaths = [fault for fault in requests.timeline.faults if fault["do"] in DEADLY]
    for request in (request for request in requests.all if request.error == "LOST"):
        # A restart waits for a graceful stop to end, and a client may notice a closed connection late.
        ended = any(
            request.server in fault["servers"]
            and fault["began"] <= request.end
            and request.began <= max(fault["until"] + SECOND, restarted.get(fault["id"], NEVER))
            for fault in deaths
        )
        verdict.expect(ended, "%s, from a server that nobody had ended", request)


def halted_until_resumed(requests: Requests, verdict: Verdict):
    """Once anyone has been told `HALTED`, nobody is answered until an operator has spoken."""
    for group in requests.plan.groups:
        mine = [request for request in requests.all if request.group == group.name]
        resumes = requests.resumes(group.name)
        since = {}  # for each next RESUME, the first HALTED before it
        # A second primary halts by itself, and the first cannot know. `rival_caches_stop` judges those.
        apart = [line for line in requests.timeline.lines["rivals"] if line["group"] == group.name]
        mine = [
            r for r in mine if not any(line["began"] < r.end < line["healed"] + DEADLINE for line in apart)
        ]
        for request in (request for request in mine if request.error == "HALTED"):
            until = next((line["began"] for line in resumes if line["t"] > request.began), NEVER)
            since[until] = min(since.get(until, NEVER), request.end)
        for until, start in since.items():
            verdict.figures["restarts while halted"] += sum(
                start < undo["began"] < until and server in group.roster
                for undo in requests.timeline.lines["undo"]
                for server in undo.get("disks", ())
            )
            for request in requests.begun(start, until):
                if request.group == group.name and request.end < until:
                    verdict.expect(request.error, "halted since t=%s, and answered: %s", start, request)


JUDGES = [known_errors, minority_errs, view_changes_only_delay, connections_last, halted_until_resumed]
