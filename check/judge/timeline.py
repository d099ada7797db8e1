"""What the driver did, from `faults.jsonl`."""

from collections import defaultdict
from collections.abc import Iterable

from ..record import NEVER


class Timeline:
    def __init__(self, lines: Iterable[dict]):
        self.lines = defaultdict(list)
        for line in lines:
            self.lines[line["ev"]].append(line)
        undone = {undo["id"]: undo["began"] for undo in self.lines["undo"]}
        # A fault was certainly in force from its `t` to its `until`.
        self.faults = [fault | {"until": undone.get(fault["id"], NEVER)} for fault in self.lines["fault"]]
        self.end = self.lines["end"][0]["t"]

    def hits(self, server: str, start: float, end: float, kinds: tuple[str, ...]) -> list[dict]:
        return [
            fault
            for fault in self.faults
            if fault["began"] <= end
            and start <= fault["until"]
            and fault["do"] in kinds
            and server in fault["servers"]
        ]
