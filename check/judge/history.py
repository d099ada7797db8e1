"""What one group's members saw, in memory."""

from __future__ import annotations

import sys
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from ..plans import Group
from ..record import NEVER
from .timeline import Timeline

OUTCOMES = ("stable", "refused", "in_doubt", "doubt_final", "lost")


def server_of(member: str) -> str:
    return member.partition("/")[0]


class Send(NamedTuple):
    t: int
    sum: int
    tied: int | None
    outcomes: list[tuple[str, int, str]]  # what, when and why
    commit: bool  # whether its sender asked to hear that it is committed
    commits: list[tuple[int, int]]  # when it heard so, and after how many outcomes

    def when(self, outcome: str) -> int | None:
        return next((t for ev, t, _ in self.outcomes if ev == outcome), None)


class Stream:
    """What a member was handed from one sender in one view."""

    def __init__(self):
        self.seqs, self.sums, self.times = array("q"), array("q"), array("q")


@dataclass(eq=False)
class Process:
    name: str
    first: int = 0
    last: int = 0
    ended: bool = False
    left: int | None = None  # when it read that event
    resets: list[int] = field(default_factory=list)
    replays: list[tuple[int, str, int, int]] = field(default_factory=list)  # when, whose, seq and sum
    stays: list[Stay] = field(default_factory=list)

    @property
    def server(self) -> str:
        return self.name.partition(".")[0]


@dataclass(eq=False)
class Member:
    name: str
    process: Process
    sends: list[Send] = field(default_factory=list)  # the one with seq n is at n - 1
    stays: list[Stay] = field(default_factory=list)
    minorities: list[list[float]] = field(default_factory=list)  # each from and until
    excluded: float = NEVER

    def __repr__(self):
        return self.name

    def sends_between(self, start: float, end: float) -> Iterator[tuple[int, Send]]:
        first, last = (bisect_left(self.sends, t, key=lambda send: send.t) for t in (start, end))
        return enumerate(self.sends[first:last], first + 1)

    def in_minority(self, t: float) -> bool:
        return any(start <= t <= end for start, end in self.minorities)


@dataclass(eq=False)
class Stay:
    """One member's time in one view."""

    member: Member
    t: int
    view: tuple[str, int]
    members: list[str]
    origin: str
    tally: dict[str, list[int]]
    streams: dict[str, Stream] = field(default_factory=lambda: defaultdict(Stream))
    senders: list[str] = field(default_factory=list)  # of each delivery, if the group has total order
    next: Stay | None = None  # in the same epoch
    survived: bool = False  # moved on to the next view, or finished the run in the last

    def __repr__(self):
        return f"{self.member} in {self.view} from t={self.t}"

    def counts(self) -> Counter:
        """How many of each server's messages its state had as it began."""
        return Counter({server: count for server, (count, _) in self.tally.items()})

    def seqs(self, sender: str):
        return self.streams[sender].seqs if sender in self.streams else array("q")


class History:
    def __init__(self, group: Group, timeline: Timeline, files: dict[str, Iterable[dict]]):
        self.group, self.timeline = group, timeline
        self.members: dict[str, Member] = {}
        self.processes: list[Process] = []
        self.barriers, self.snapshots, self.oddities = [], [], []
        for name, lines in files.items():
            self._read(Process(name), lines)
        self.stays = sorted((s for m in self.members.values() for s in m.stays), key=lambda s: s.t)
        # Views and epochs are in the order of their first installs, and so are each one's stays.
        self.views: dict[tuple[str, int], list[Stay]] = {}
        self.epochs: dict[str, list[Stay]] = {}
        for stay in self.stays:
            self.views.setdefault(stay.view, []).append(stay)
            self.epochs.setdefault(stay.view[0], []).append(stay)
        for stay in self.stays:
            stay.survived = stay.next is not None
        for stay in self.views[last_view(list(self.epochs.values())[-1])] if self.stays else ():
            member = stay.member
            running = member.process.last >= timeline.end and member.excluded == NEVER
            stay.survived = running and not member.in_minority(NEVER)

    @cached_property
    def misforced(self) -> dict[str, dict]:
        """The one epoch that each mistaken `force` began, with the driver's line about that bout."""
        found = {}
        for rivals in self.timeline.rivals(self.group.name):
            begun = (
                epoch
                for epoch, (founder, *_) in self.epochs.items()
                if rivals["forced"] < founder.t < rivals["healed"]
                and founder.member.process.server == rivals["alone"]
            )
            if epoch := next(begun, None):
                found[epoch] = rivals
        return found

    @cached_property
    def delivered_in(self) -> dict[str, dict[int, tuple[str, int]]]:
        """For each sender and seq, a view in which somebody delivered it."""
        found = defaultdict(dict)
        for stay in self.stays:
            for sender, stream in stay.streams.items():
                found[sender].update(dict.fromkeys(stream.seqs, stay.view))
        return found

    @cached_property
    def last_delivered(self) -> dict[str, dict[int, int]]:
        """For each sender and view number, the highest seq that anybody delivered there."""
        found = defaultdict(dict)
        for sender, views in self.delivered_in.items():
            for seq, (_, number) in views.items():
                found[sender][number] = max(seq, found[sender].get(number, 0))
        return found

    def sends(self) -> Iterator[tuple[Member, int, Send, tuple[str, int] | None]]:
        """Each with its sender, its seq, and the view in which anybody delivered it."""
        for member in self.members.values():
            for seq, send in enumerate(member.sends, 1):
                yield member, seq, send, self.delivered_in[member.name].get(seq)

    def _read(self, process: Process, lines: Iterable[dict]) -> None:
        self.processes.append(process)
        stay = None
        for line in lines:
            t, ev = line["t"], line["ev"]
            process.first, process.last = process.first or t, t
            if ev == "deliver" and stay:
                stream = stay.streams[line["from"]]
                stream.seqs.append(line["seq"])
                stream.sums.append(line["sum"])
                stream.times.append(t)
                if self.group.total:
                    stay.senders.append(sys.intern(line["from"]))
            elif ev in OUTCOMES:
                self.members[line["me"]].sends[line["seq"] - 1].outcomes.append((ev, t, line["detail"]))
            elif ev == "send":
                stay.member.sends.append(Send(t, line["sum"], line["tied"], [], line["commit"], []))
            elif ev == "committed":
                send = self.members[line["me"]].sends[line["seq"] - 1]
                send.commits.append((t, len(send.outcomes)))
            elif ev == "replay" and not stay:
                process.replays.append((t, line["from"], line["seq"], line["sum"]))
            elif ev == "barrier":
                self.barriers.append(line | {"server": process.server})
            elif ev == "view":
                stay = self._install(process, stay, line)
            elif ev == "minority" and stay:
                stay.member.minorities.append([t, NEVER])
            elif ev == "primary" and stay:
                _end_minority(stay.member, t)
            elif ev == "excluded" and stay:
                stay.member.excluded, stay = t, None
            elif ev in ("reset", "left") and not stay:
                process.resets.append(t)
                process.left = t if ev == "left" else process.left
            elif ev == "snapshot" and not stay:
                self.snapshots.append(line)
            elif ev in ("start", "end"):
                process.ended = ev == "end"
            else:
                self.oddities.append((process.name, line))

    def _install(self, process: Process, before: Stay | None, line: dict) -> Stay:
        member = self.members.setdefault(line["me"], Member(line["me"], process))
        view = line["epoch"], line["view"]
        stay = Stay(member, line["t"], view, line["members"], line["origin"], line["tally"])
        if before is not (member.stays[-1] if member.stays else None):
            self.oddities.append((process.name, line))  # a name came back, or changed unannounced
        elif before and before.view[0] == view[0]:
            before.next = stay
        _end_minority(member, stay.t)
        member.stays.append(stay)
        process.stays.append(stay)
        return stay


def _end_minority(member: Member, t: int) -> None:
    for minority in member.minorities:
        minority[1] = min(minority[1], t)


def last_view(epoch: list[Stay]) -> tuple[str, int]:
    return max(stay.view for stay in epoch)
