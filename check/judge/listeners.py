"""What the cache's subscribers and tracking clients were told, in memory."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from ..record import NEVER, SECOND
from .requests import Requests
from .timeline import DEADLINE

# A server gives up on a group after 3 s. It then has the time that any other promise allows.
NOTICE = 3 * SECOND + DEADLINE


@dataclass
class Subscription:
    connection: str
    way: str
    since: int
    topics: list[str] = field(repr=False)
    heard: list[dict] = field(default_factory=list, repr=False)
    closed: float = NEVER


@dataclass
class Copy:
    """A client's belief that a seat is free."""

    connection: str
    way: str
    key: str
    asked: int
    since: int
    dropped: float = NEVER
    by_name: bool = False  # and not with everything else


class Listeners:
    def __init__(self, requests: Requests, lines: Iterable[dict]):
        self.requests = requests
        self.subscriptions: dict[str, Subscription] = {}
        self.copies: list[Copy] = []
        heard: dict[str, list[dict]] = defaultdict(list)
        held: dict[str, dict[str, list[Copy]]] = defaultdict(dict)
        for line in lines:
            t, ev, connection = line["t"], line["ev"], line["connection"]
            if ev == "subscribed":
                new = Subscription(connection, line["way"], t, line["topics"], heard[connection])
                self.subscriptions[connection] = new
            elif ev == "heard":
                heard[connection].append(line)
            elif ev == "cached":
                self.copies.append(Copy(connection, line["way"], line["key"], line["began"], t))
                held[connection].setdefault(line["key"], []).append(self.copies[-1])
            elif connection in self.subscriptions:
                self.subscriptions[connection].closed = t
            else:
                named = line.get("keys")
                for key in list(held[connection]) if named is None else named:
                    for copy in held[connection].pop(key, ()):
                        copy.dropped, copy.by_name = t, named is not None

    def wait(self, connection: str, since: float, until: float) -> float:
        """The longest part of that time in which the run went on, and the listener's server was not paused."""
        timeline, server = self.requests.timeline, connection.partition(".")[0]
        until, longest = min(until, timeline.end), 0.0
        for pause in timeline.hits(server, since, until, ("pause",)):
            longest, since = max(longest, pause["began"] - since), max(since, pause["until"])
        return max(longest, until - since)
