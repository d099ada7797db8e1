"""What the cache's clients asked and were told, in memory."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from ..clients.buyer import KEEP_S
from ..plans import Plan
from ..record import NEVER, SECOND
from .timeline import Timeline

UNSURE = ("INDOUBT", "LOST")  # any other error promises that the command had no effect


class Request(NamedTuple):
    began: int
    end: float
    server: str
    command: list
    reply: str | int | None
    error: str | None
    connection: str | None

    @property
    def value(self) -> str | None:
        return self.command[2] if self.command[0] == "SET" else None

    @property
    def has_deadline(self) -> bool:
        return (self.connection or "").endswith(".deadline")

    @property
    def group(self) -> str:
        return self.command[1].partition(":")[0]


class Requests:
    def __init__(self, plan: Plan, timeline: Timeline, lines: Iterable[dict], warnings: list[tuple]):
        self.plan, self.timeline = plan, timeline
        self.warnings = (
            warnings  # (t, server, group) whenever one logged that it was dropped, or in a minority
        )
        self.all = [
            Request(
                line["began"],
                line["t"],
                line["server"],
                line["command"],
                line.get("reply"),
                line.get("error"),
                line.get("connection"),
            )
            for line in lines
        ]
        self.all.sort(key=lambda request: request.began)
        self._keys = defaultdict(list)
        for request in self.all:
            self._keys[request.command[1]].append(request)

    def begun(self, start: float, end: float) -> list[Request]:
        first, last = (bisect_left(self.all, t, key=lambda request: request.began) for t in (start, end))
        return self.all[first:last]

    def home(self, request: Request) -> str:
        """Requests with the same home are for one group. Where keys move, only those for one key or channel are."""
        return request.command[1] if self.plan.managed else request.group

    def as_answered(self, write: Request) -> Request:
        """An unsure write from `by_key`, with the time at which its client was answered."""
        return next(request for request in self._keys[write.command[1]] if request.command is write.command)

    def resumes(self, group: str) -> list[dict]:
        return [line for line in self.timeline.lines["resume"] if line["group"] == group]

    def _two_sellers(self, group: str, t: int) -> bool:
        """Whether the last RESUME went to a second primary, which a mistaken `force` had made and halted."""
        last = max((line["began"] for line in self.resumes(group) if line["t"] <= t), default=0)
        return any(rivals["began"] < last < rivals["t"] for rivals in self.timeline.rivals(group))

    def _end_of_life(self, requests: list[Request]) -> float:
        """A key expires by the wall clock, which may step. That ends no key that is without an `EX`."""
        born, life = requests[0].began, (KEEP_S - 1) * SECOND
        first = next((request.began for request in requests if "EX" in request.command), NEVER)
        return min(born + life, self.timeline.soonest_expiry(first, life))

    def by_key(self, kind: str) -> Iterator[tuple[str, list[Request], list[Request]]]:
        """Each key of a kind, its answered requests, and the writes that may have happened at any later time.

        A key is judged until it could have expired, or an operator accepted a loss in its group.
        """
        for key, requests in self._keys.items():
            if key.split(":")[1] != kind:
                continue
            born, group = requests[0].began, requests[0].group
            resumes = [r["began"] for r in self.resumes(group) if r["t"] > born]
            if self._two_sellers(group, born):
                continue
            until = min([self._end_of_life(requests), *resumes])
            answered, unsure = [], []
            for request in requests:
                if not request.error and request.end < until:
                    answered.append(request)
                elif request.error in (None, *UNSURE) and request.command[0] != "GET":
                    unsure.append(request._replace(end=NEVER))
            yield key, answered, unsure
