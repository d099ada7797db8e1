"""The sidecar's two ways to be a member: SUBMIT with NEXT, and SEND with READ and ACK."""

import asyncio
from dataclasses import dataclass

from redis import ResponseError

from ..record import Record
from .connection import Pipeline, code, receive, send

MOST_IN_FLIGHT = 200


@dataclass
class Message:
    record: Record
    group: str
    me: str
    seq: int
    payload: bytes
    tied: str | None
    commit: bool  # whether its sender asks to hear that it is committed

    def arguments(self) -> list:
        tie = ["VIEW", self.tied] if self.tied else []
        return [self.group, self.payload, *tie, *["COMMITTED"] * self.commit]

    def answer(self, ev: str, detail: str = "") -> None:
        self.record.write(ev, group=self.group, me=self.me, seq=self.seq, detail=detail)

    def fail(self, error: ResponseError) -> None:
        if code(error) == "NOGROUP":  # its server has just been taken off the roster
            return self.answer("refused", "no-group")
        ev = {"REFUSED": "refused", "INDOUBT": "in_doubt"}.get(code(error), "odd")
        self.answer(ev, str(error).partition(" ")[2] if ev != "odd" else f"{code(error)}: {error}")


class Submitter:
    """Everything on the connection that joined. Outcomes come as events."""

    side_by_side = False
    commit_share = 0.5
    needs_follower = False

    def __init__(self, group: str, link):
        self._group, self._link = group, link
        self._tickets: dict[int, Message] = {}
        self._held: Message | None = None  # has no ticket yet, perhaps for FULL, and goes before any other

    def __len__(self) -> int:
        return len(self._tickets) + bool(self._held)

    def has_room(self, _in_minority: bool) -> bool:
        return not self._held

    async def events(self, count: int, timeout_ms: int) -> list:
        if self._held:
            await self.send(self._held)
        await send(self._link, "NEXT", self._group, "COUNT", count, "TIMEOUT", timeout_ms)
        return await receive(self._link)

    async def send(self, message: Message, excluded: bool = False) -> None:
        self._held = message  # or a drain could end while this is on its way
        await send(self._link, "SUBMIT", *message.arguments())
        reply, self._held = await receive(self._link), None
        if not isinstance(reply, ResponseError):
            self._tickets[reply] = message
        elif code(reply) == "FULL":
            self._held = message
        elif excluded and code(reply) == "NOTJOINED":  # `left` came in the same reply as `excluded`
            message.answer("refused", "not-member")
        else:
            message.fail(reply)

    def on_committed(self, ticket: int) -> bool:
        """Says whether the ticket was open."""
        if message := self._tickets.get(ticket):
            message.answer("committed")
        return bool(message)

    def on_outcome(self, ticket: int, result: bytes, detail: bytes) -> None:
        message = self._tickets[ticket] if detail == b"pending" else self._tickets.pop(ticket)
        ev = "doubt_final" if detail == b"final" else result.decode().replace("-", "_")
        message.answer(ev, detail.decode())

    async def end_stay(self) -> None:
        if self._held:
            await self.send(self._held, excluded=True)


class Sender:
    """Sends are pipelined on a second connection, and speak for whichever member has the seat.

    `COMMITTED` is a send's only answer, but a history needs an outcome for each. A member's sends are
    delivered in order, so it is stable once a later one is, and in doubt if the member is excluded first.
    Those outcomes are marked as implied, and are judged like any others.
    """

    side_by_side = True
    commit_share = 0.15

    def __init__(self, group: str, link, pipeline: Pipeline):
        self._group, self._link, self._pipeline = group, link, pipeline
        self._position = 0
        self._committed: list[Message] = []  # and not known to be stable
        self._latest: Message | None = None

    def __len__(self) -> int:
        return len(self._pipeline) + len(self._committed)

    @property
    def needs_follower(self) -> bool:
        """Whether it takes another send to learn that the earlier ones are stable."""
        return self._latest.commit if len(self._pipeline) else bool(self._committed)

    def has_room(self, in_minority: bool) -> bool:
        # A refusal would wait behind the reply to a send that is in doubt, and look late.
        return not self._pipeline.broken and len(self._pipeline) < (1 if in_minority else MOST_IN_FLIGHT)

    async def events(self, count: int, _timeout_ms: int) -> list:
        await send(self._link, "ACK", self._group, self._position)
        await send(self._link, "READ", self._group, "COUNT", count, "TIMEOUT", 200)
        await receive(self._link)
        self._position, events = await receive(self._link)
        return events

    async def send(self, message: Message) -> None:
        def on_reply(reply):
            if isinstance(reply, ResponseError):
                message.fail(reply)
            elif reply is Pipeline.LOST:
                message.answer("lost")
            elif reply != (b"COMMITTED" if message.commit else b"STABLE"):
                message.answer("odd", repr(reply))
            elif message.commit:
                message.answer("committed")
                self._committed.append(message)
            else:
                self._imply("stable")
                message.answer("stable")

        self._latest = message
        await self._pipeline.call(["SEND", *message.arguments(), "RESOLVE"], on_reply)

    async def end_stay(self) -> None:
        """Waits for every reply, or a late send could go out in the next member's name."""
        while len(self._pipeline):
            await asyncio.sleep(0.005)
        self._imply("in_doubt")

    def _imply(self, outcome: str) -> None:
        for message in self._committed:
            message.answer(outcome, "implied")
        self._committed.clear()
