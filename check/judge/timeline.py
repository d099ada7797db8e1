"""What the driver did, from `faults.jsonl`."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator

from ..plans import Group
from ..record import NEVER, SECOND


class Timeline:
    def __init__(self, lines: Iterable[dict]):
        self.lines = defaultdict(list)
        for line in lines:
            self.lines[line["ev"]].append(line)
        undone = {undo["id"]: undo["began"] for undo in self.lines["undo"]}
        # A fault was certainly in force from its `t` to its `until`.
        self.faults = [fault | {"until": undone.get(fault["id"], NEVER)} for fault in self.lines["fault"]]
        self.end = self.lines["end"][0]["t"]

    def at(self, wall: float) -> float:
        """A time from a server's log, on the record's clock."""
        (clock,) = self.lines["clock"]
        return clock["t"] + (wall - clock["wall"]) * SECOND

    def lone_faults(self, group: Group) -> Iterator[tuple[dict, float]]:
        """Each fault that was its bout's only one and left the group a majority, and when that bout ended."""
        bouts = [bout["t"] for bout in self.lines["bout"]] + [NEVER]
        for fault in self.faults:
            if fault.get("alone") and 2 * len(set(fault["servers"]) & set(group.roster)) < len(group.roster):
                yield fault, bouts[bisect_left(bouts, fault["t"])]

    def hits(self, server: str, start: float, end: float, kinds: tuple[str, ...]) -> list[dict]:
        return [
            fault
            for fault in self.faults
            if fault["began"] <= end
            and start <= fault["until"]
            and fault["do"] in kinds
            and server in fault["servers"]
        ]
