"""A write that was answered `INDOUBT` cannot land after a later request to its group through the same server."""

from ..record import NEVER, SECOND
from .keys import seen_by
from .requests import Request, Requests
from .verdict import Verdict

KINDS = ("cold", "cell", "seat", "hold")
HORIZON = 60 * SECOND  # no key is judged for longer


def _settled_by(requests: Requests, write: Request) -> float:
    """When a later request through that server had been answered. The write had then landed, or never would."""
    settled = NEVER
    for later in requests.begun(write.end + 1, write.end + HORIZON):
        if later.began > settled:
            break
        if not later.error and later.server == write.server and requests.home(later) == requests.home(write):
            settled = min(settled, later.end)
    return settled


def no_late_write(requests: Requests, verdict: Verdict) -> None:
    """Once the key has been seen with another value after that point, the doubtful one is never seen."""
    for _, answered, unsure in (key for kind in KINDS for key in requests.by_key(kind)):
        for write in (requests.as_answered(write) for write in unsure if write.error == "INDOUBT"):
            sightings = [request for request in answered if seen_by(request) == write.value]
            last = max((request.began for request in sightings), default=0)
            settled = _settled_by(requests, write) if sightings else NEVER
            overtaken = [
                request
                for request in answered
                if request.began > (write.end if request.server == write.server else settled)
                and request.end < last
                and seen_by(request) not in (write.value, ...)
            ]
            verdict.expect(not overtaken, "%s landed after %s: %s", write, overtaken[:1], sightings[-1:])
            verdict.figures["seen to have landed"] += bool(sightings)


JUDGES = [no_late_write]
