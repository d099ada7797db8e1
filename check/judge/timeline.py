"""What the driver did, from `faults.jsonl`."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import takewhile

from ..plans import Group
from ..record import NEVER, SECOND

DEADLINE = 5 * SECOND
KILLS = ("kill", "vanish")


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
        first, *later = self.lines["clock"]
        since = (c for c in reversed(later) if (wall - c["wall"]) * SECOND >= c["began"] - c["t"])
        clock = next(since, first)
        return clock["t"] + (wall - clock["wall"]) * SECOND

    def _steps_after(self, t: float) -> Iterator[dict]:
        return (clock for clock in self.lines["clock"] if "step" in clock and t < clock["t"])

    def soonest_expiry(self, start: float, life: float) -> float:
        """The first moment at which the wall clock may have advanced by `life` since `start`."""
        end = start + life
        for clock in self._steps_after(start):
            if clock["step"] > 0 and clock["began"] < end:
                end = max(end - clock["step"], clock["began"])
        return end

    def latest_expiry(self, start: float, end: float, life: float) -> float:
        """When it has certainly advanced by `life`, since any moment from `start` to `end`."""
        end += life
        for clock in self._steps_after(start):
            if clock["step"] < 0 and clock["began"] < end:
                end -= clock["step"]
        return end

    def edits(self, group: Group) -> list[dict]:
        return [edit for edit in self.lines["edit"] if edit["group"] == group.name]

    def wanted(self, group: Group, t: float) -> Group:
        """As the operator's file had it then. Between bouts, that is how it is."""
        edit = next((edit for edit in reversed(self.edits(group)) if edit["t"] <= t), None)
        return replace(group, roster=tuple(edit["roster"]), safe=edit["safe"]) if edit else group

    def staying(self, group: Group, start: float, end: float) -> set[str]:
        """The servers that every file had on the roster throughout."""
        rosters = [
            file["rosters"].get(group.name) for file in self.lines["file"] if start <= file["t"] <= end
        ]
        return set(self.wanted(group, start).roster).intersection(*filter(None, rosters))

    def safe_between(self, group: Group, start: float, end: float) -> bool:
        """Whether a view that began and ended then must have had safe delivery."""
        reloaded = max((line["t"] for line in self.lines["reloaded"] if line["t"] < end), default=0)
        later = [edit["safe"] for edit in self.edits(group) if reloaded < edit["t"] < start]
        return self.wanted(group, reloaded).safe and all(later)

    def orders(self, group: Group, verbs: tuple[str, ...]) -> list[int]:
        """When each such command for that group, or for all, was given, unless it had to be refused."""
        given = []
        for line in self.lines["command"]:
            verb, *names = takewhile(lambda word: not word.startswith("-"), line["arguments"])
            if verb in verbs and group.name in (names or [group.name]) and 0 in (line["expect"] or [0]):
                given.append(line["began"])
        return given

    def rivals(self, group: str) -> list[dict]:
        """Each time that one server, `alone`, was cut off and told that the others were `gone`."""
        return [line for line in self.lines["rivals"] if line["group"] == group]

    def waits(self, group: Group) -> Iterator[tuple[float, float]]:
        """The spells in which the group must wait for an operator.

        They run from the start, and from each restart of the whole roster on empty disks, until the next
        order. A bout that holds up a recovery in some other way writes down the spell itself.
        """
        yield from ((line["began"], line["t"]) for line in self.lines["held"] if line["group"] == group.name)
        wipes = [
            undo["began"]
            for undo in self.lines["undo"]
            if all(undo["disks"].get(s) == "empty" for s in self.wanted(group, undo["t"]).roster)
        ]
        for since in (0, *wipes):
            yield since, min((t for t in self.orders(group, ("init", "force")) if t > since), default=NEVER)

    def lone_faults(self, group: Group) -> Iterator[tuple[dict, float]]:
        """Each fault that was its bout's only one and left the group a majority, and when that bout ended."""
        bouts = [bout["t"] for bout in self.lines["bout"]] + [NEVER]
        for fault in self.faults:
            roster = self.wanted(group, fault["t"]).roster if fault.get("alone") else ()
            if 2 * len(set(fault["servers"]) & set(roster)) < len(roster):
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
