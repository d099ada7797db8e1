"""One server's application: a member of each of its groups, through the sidecar."""

import asyncio
import itertools
import os
import random
import sys
import time
import traceback
import zlib
from collections.abc import Iterator
from pathlib import Path

import uvloop
from redis import ResponseError

from ..record import Record, now
from .connection import BROKEN, Pipeline, code, connect, orders, receive, send
from .sending import Message, Sender, Submitter
from .tally import Tally

SMALL, LARGEST = 600, 262_144
SIZES, SHARES = (8, 64, SMALL, 20_000, LARGEST), (100, 700, 195, 4.9, 0.1)
BALLAST_PARTS = 4
TIED_SHARE = 0.3
SENDING_TURN_S = 0.02


class Member:
    def __init__(self, group: str, rate: float, padding: int, seed: str):
        self.group, self.rate = group, rate
        self.record: Record | None = None
        self.joined, self.staying = False, True
        self.padding = padding
        self.random = random.Random(seed + group)
        self.tally, self.parts = Tally(), []
        self.me, self.seq, self.in_minority = None, 0, False
        self.view_ids: list[str] = []  # this stay's last two
        self.next_send = 0.0
        self.flood, self.delay, self.sending, self.leaving = 0, 0.0, True, False
        self.only_commits = False  # small ones, so that a stalled view's window does not fill
        self.ballast = BALLAST_PARTS
        self.path = None
        self.giving = set()

    def write(self, ev: str, **fields) -> None:
        self.record.write(ev, group=self.group, me=self.me, **fields)

    async def run(self, folder: Path, host: str, life: str, born: int) -> None:
        """`born` is the process's start, if it is to join whenever its server is put on the roster."""
        protocol = self.random.choice((2, 3))
        self.dial = lambda: connect(folder, host, protocol)
        records = self.records(folder, life, born)
        self.record = None if born else next(records)
        link, self.barriers = await self.dial(), Pipeline(await self.dial())
        sends = None if self.random.random() < 0.5 else Pipeline(await self.dial())
        while self.staying:
            await send(link, "JOIN", self.group)
            reply = await receive(link)
            if born and isinstance(reply, ResponseError) and code(reply) == "NOGROUP":
                await asyncio.sleep(0.05)
                continue
            if born and "shut down" in str(reply):
                return
            self.record = next(records) if born else self.record
            if reply != b"OK":
                self.write("odd", detail=f"JOIN: {reply}")
            self.path = Submitter(self.group, link) if sends is None else Sender(self.group, link, sends)
            await self.take_part(link)
            self.staying &= bool(born)

    def records(self, folder: Path, life: str, born: int) -> Iterator[Record]:
        """One for each `JOIN`, which makes a member with no state, just as a new process would."""
        if not born:
            yield Record(folder / "history" / self.group / f"{life}.jsonl")
        for number in itertools.count(1):
            record = Record(folder / "history" / self.group / f"{life}.{number}.jsonl")
            record.write("start", t=born, server=life.partition(".")[0])
            yield record

    async def take_part(self, link) -> None:
        self.joined = True
        background = asyncio.create_task(self.in_background())
        try:
            await self.read_events(link)
            self.record.write("end")
            self.joined = False
        finally:
            background.cancel()

    async def read_events(self, link) -> None:
        while True:
            wait_ms = 100 if self.me is None else (self.next_send - time.monotonic()) * 1000
            events = await self.path.events(2 if self.delay else 1024, int(min(max(wait_ms, 2), 100)))
            # A send that is stable before this member has acknowledged it shows in this gap.
            await asyncio.sleep(self.random.random() * 0.008)
            for kind, *fields in events:
                await self.apply(kind.decode(), fields)
                if kind == b"left":
                    return
            if not self.path.side_by_side:
                await self.send_what_is_due()
            if self.leaving:
                self.leaving = False
                await send(link, "LEAVE", self.group)
                await receive(link)
            since = time.monotonic()
            while time.monotonic() < since + self.delay:
                await asyncio.sleep(0.01)
                if self.flood and not self.path.side_by_side:
                    await self.send_what_is_due()

    async def apply(self, kind: str, fields: list) -> None:
        match kind, fields:
            case "message", [sender, payload]:
                checksum, seq = self.tally.apply(sender.decode(), payload), int.from_bytes(payload[:8])
                self.write("deliver", seq=seq, sum=checksum, **{"from": sender.decode()})
            case "replay", [sender, payload]:
                checksum, seq = self.tally.apply(sender.decode(), payload), int.from_bytes(payload[:8])
                self.write("replay", seq=seq, sum=checksum, **{"from": sender.decode()})
            case "committed", [ticket]:
                if not self.path.on_committed(ticket):
                    self.write("odd", detail=f"`committed` for ticket {ticket}, which is not open")
            case "outcome", _:
                self.path.on_outcome(*fields)
            case "view", [view_id, me, origin, members]:
                self.install(view_id.decode(), me.decode(), origin.decode(), members)
            case "minority" | "primary", _:
                self.in_minority = kind == "minority"
                self.write(kind)
            case "excluded", _:
                self.write(kind)
                self.me = None
                await self.path.end_stay()
            case "reset" | "left", _:
                self.write(kind)
                self.tally, self.parts = Tally(), []
                self.staying &= kind == "reset" or fields == [b"off-roster"]
            case "snapshot-part", [part]:
                self.parts.append(part)
            case "snapshot-end", _:
                self.write("snapshot", whole=self.tally.load(self.parts))
            case "snapshot-wanted", [snapshot]:
                task = asyncio.create_task(self.give(snapshot, self.tally.parts(self.ballast)))
                self.ballast = BALLAST_PARTS
                self.giving.add(task)
                task.add_done_callback(self.giving.discard)
            case _:
                self.write("odd", detail=f"event {kind} {fields!r:.200}")

    def install(self, view_id: str, me: str, origin: str, members: list[bytes]) -> None:
        if me != self.me:
            self.me, self.seq, self.view_ids = me, 0, []
        self.view_ids = [*self.view_ids[-1:], view_id]
        self.in_minority = False
        epoch, number = split(view_id)
        self.write(
            "view",
            epoch=epoch,
            view=number,
            prev=number - 1 or None,  # the sidecar does not say; the judges compare it with the last
            members=[member.decode() for member in members],
            origin=origin,
            state=self.tally.totals(),
            tally=self.tally.by_server,
        )

    async def give(self, snapshot: int, parts: list[bytes]) -> None:
        link = await self.dial()
        try:
            for step in [*(("PART", part) for part in parts), ("END", len(parts))]:
                await send(link, "SNAPSHOT", self.group, snapshot, *step)
                if await receive(link) != b"OK":
                    break
        except BROKEN:
            pass
        await link.disconnect()

    def some_view(self) -> str:
        """Mostly the present view, but now and then the one before, which is sure to have ended."""
        return self.view_ids[0 if self.random.random() < 0.05 else -1]

    async def send_what_is_due(self) -> None:
        self.next_send = max(self.next_send, time.monotonic() - 0.1)
        # Events must be read too, or on a busy machine this is a slow member that no fault accounts for.
        until = time.monotonic() + SENDING_TURN_S
        while time.monotonic() < until:
            follows = self.path.needs_follower and not self.in_minority
            follows &= not (self.only_commits and self.sending)
            due = follows or self.sending and (self.flood or self.next_send <= time.monotonic())
            if not (due and self.me and self.path.has_room(self.in_minority)):
                return
            size = LARGEST if self.flood else self.random.choices(SIZES, SHARES)[0]
            if self.padding:
                size = min(size + self.random.randrange(2 * self.padding), LARGEST)
            size = min(size, SMALL) if self.only_commits else size
            self.next_send += self.random.expovariate(self.rate) if self.sending and not self.flood else 0
            self.flood = max(self.flood - 1, 0)
            self.seq += 1
            payload = self.seq.to_bytes(8) + self.random.randbytes(size - 8)
            tied = self.some_view() if not follows and self.random.random() < TIED_SHARE else None
            commit = not follows and (self.only_commits or self.random.random() < self.path.commit_share)
            checksum = zlib.crc32(payload)
            self.write("send", seq=self.seq, sum=checksum, tied=tied and split(tied)[1], commit=commit)
            await self.path.send(Message(self.record, self.group, self.me, self.seq, payload, tied, commit))

    async def in_background(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.run_barriers())
            while self.path.side_by_side:
                await self.send_what_is_due()
                await asyncio.sleep(min(max(self.next_send - time.monotonic(), 0.005), 0.1))

    async def run_barriers(self) -> None:
        while not self.barriers.broken:
            await asyncio.sleep(self.random.expovariate(self.rate / 4))
            if self.me and self.sending and len(self.barriers) < 200:
                view_id = self.some_view()
                await self.barriers.call(["BARRIER", self.group, view_id], self.on_barrier(view_id))

    def on_barrier(self, view_id: str):
        (epoch, number), began = split(view_id), now()

        def on_reply(reply):
            if reply == b"OK" or isinstance(reply, ResponseError) and code(reply) in ("REFUSED", "NOGROUP"):
                self.write("barrier", began=began, epoch=epoch, view=number, passed=reply == b"OK")
            elif reply is not Pipeline.LOST:
                self.write("odd", detail=f"BARRIER: {reply}")

        return on_reply


def split(view_id: str) -> tuple[str, int]:
    epoch, _, number = view_id.partition("#")
    return epoch, int(number)


async def obey(members: list[Member]) -> None:
    """An order is for all of them, unless it ends with `in GROUP`."""
    async for order in orders():
        order, only = (order[:-2], order[-1]) if "in" in order else (order, None)
        for member in (member for member in members if only in (None, member.group)):
            match order:
                case ["delay", seconds]:
                    member.delay = float(seconds)
                case ["flood", messages]:
                    member.flood = int(messages)
                case ["padding", size]:
                    member.padding = int(size)
                case ["ballast", parts]:  # for its next snapshot
                    member.ballast = int(parts)
                case ["leave"]:
                    member.sending, member.leaving, member.staying = False, True, False
                case ["drain"]:
                    member.sending = False
                case ["go"]:
                    member.sending, member.flood = True, 0
                case ["commits", which]:
                    member.only_commits = which == "only"
                case ["end"] if member.joined:
                    member.record.write("end")
        if order == ["end"]:
            os._exit(0)
        if order == ["drain"]:
            while any(len(member.path or ()) for member in members):
                await asyncio.sleep(0.02)
            print("drained", flush=True)


async def main(
    folder: str, host: str, life: str, rate: str, seed: str, padding: str, born: str, *groups: str
) -> None:
    members = [Member(group, float(rate), int(padding), seed + life) for group in groups]

    async def run(member: Member) -> None:
        try:
            await member.run(Path(folder), host, life, int(born))
        except BROKEN:
            pass  # the sidecar has gone; the judges ask whether a fault explains that
        except Exception:
            member.write("odd", detail=traceback.format_exc())

    obeying = asyncio.create_task(obey(members))
    await asyncio.gather(*map(run, members))
    obeying.cancel()
    os._exit(0)


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
