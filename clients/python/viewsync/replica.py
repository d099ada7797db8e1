"""The application's calls. Each sends one message, again if need be, until that is stable."""

import itertools
import os
import secrets
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import Any, Generic, NamedTuple, Self, TypeVar

import redis
from msgspec import json, structs

from .doubters import LATE_AFTER_S
from .errors import Halted, InDoubt, NotSaved, Rejected, Unavailable
from .ledger import Answer, Ledger, Message
from .machine import UNCARRIED, Command, Machine, Result, State, describe, encode, log
from .member import HALTED, RETRY_AFTER_S, Member
from .sidecar import MAX_PAYLOAD_BYTES, Sidecar

Found = TypeVar("Found")

TIMEOUT_S = 10.0
LONGEST_TIMEOUT_S = 2e6  # what a socket can wait
REPAIR_BYTES = 50  # what naming its repair, or the initial state, can add to a message
NOT_SENT = ("REFUSED", "FULL", "NOGROUP")
UNREPAIRED = "no repair has begun since the latest loss: repair from the start with despite_halt=True, and call resume"
FORGOTTEN = "the group may have lost its record of this call"
UNCONFIRMED = "it is asking the other replicas whether its state was restored rightly"
FORKED = "this replica belongs to the process that made it: make one after the fork"


class Heard(NamedTuple):
    """An answer, with the copy that gave it and its position."""

    answer: Answer
    ledger: Ledger
    position: int


class Replica(Generic[State, Command, Result]):
    """One copy of a state that every member of a group changes by the same commands, in the same order.

    `apply(state, command)` changes the state in place, and returns the command's result. It runs at every
    member, so it must depend on nothing else: no clock, randomness, I/O, or order of a set or of a dict that
    a Go member may have written. Its annotations may be any types that msgspec reads from JSON.

    `url` is the sidecar's, as for redis-py. The group must have `order = "total"`. Any thread may call.
    While the group is halted, calls with `despite_halt` can inspect the state and put back what it has lost.
    """

    def __init__(
        self, url: str, group: str, initial: State, apply: Callable[[State, Command], Result]
    ) -> None:
        self._sidecar, self._group, self._machine = Sidecar(url), group, Machine(initial, apply)
        self._client, self._numbers = secrets.token_hex(12), itertools.count(1)
        self._process = os.getpid()
        self._open: dict[int, Heard | None] = {}  # oldest first
        self._repair = ""  # the history in which this replica's own calls began to inspect or repair a halt
        self._member = Member(url, group, self._machine, self._hear, self._sidecar.close_spare)
        self._member.thread.start()

    def execute(self, command: Command, timeout: float = TIMEOUT_S, *, despite_halt: bool = False) -> Result:
        """Has every member apply the command once, and returns its result when they all have."""
        deadline, encoded = self._begin(timeout), encode("command", command)
        commands, results = self._machine.commands, self._machine.results
        commands.decode_own(encoded)  # A command of the wrong type fails here, and is not sent.
        commands.check_unchanged(encoded)
        defaults = ",".join(commands.defaults_left_out(encoded))
        answer = self._submit(deadline, command=encoded, defaults=defaults, readable=True, despite_halt=despite_halt).answer
        if answer.error:
            raise Rejected(answer.error)
        try:
            result: Result = results.decode(answer.result)
            results.check_unchanged(answer.result)
        except Exception as error:
            raise Rejected(UNCARRIED + describe(error)) from error
        return result

    def read(
        self, look: Callable[[State], Found], timeout: float = TIMEOUT_S, *, despite_halt: bool = False
    ) -> Found:
        """Looks at a state that has every command which was answered before this call, at any member.

        `look` holds this member up. It must not change the state, and must copy whatever it returns.
        """
        deadline = self._begin(timeout)
        while True:
            view = self._member.view
            _, ledger, stable = self._submit(deadline, despite_halt=despite_halt)
            with self._member.changed:
                if self._member.view != view or self._member.problem:  # The state may be half way through a rejoin.
                    continue
                if despite_halt or ledger.commands == stable and not ledger.doubts:
                    return look(self._machine.state)
                found: Future[Found] = Future()
                try:
                    found.set_result(look(self._machine.state))
                except Exception as error:
                    found.set_exception(error)
            # It has seen later commands, which the group can still lose until a message after them is answered.
            if self._submit(deadline).ledger is ledger and not ledger.halted:
                return found.result()

    def resume(self, timeout: float = TIMEOUT_S) -> None:
        """Ends a halt, at every member. It is your word that the group may go on without what it has lost.

        It raises `Halted` unless the repair began after the latest loss. Repair it again, from the start.
        If there is nothing to put back, a read with `despite_halt` at this replica counts as the repair.
        """
        deadline = self._begin(timeout)
        with self._member.changed:
            self._member.changed.wait_for(lambda: not self._member.problem or self._member.closing.is_set(), left(deadline))
            epoch = self._machine.ledger.epoch
        try:
            self._submit(deadline, review=True)
            self._submit(deadline, resume=epoch)
        except Halted:
            self._repair = ""
            raise Halted(UNREPAIRED) from None

    def close(self, timeout: float = 60.0) -> None:
        """Leaves the group. A sidecar with a data directory saves the state. Raises `NotSaved` if it was not given it."""
        if os.getpid() != self._process:
            return
        self._member.closing.set()
        with self._member.changed:
            self._member.changed.notify_all()
        self._member.thread.join(min(timeout, LONGEST_TIMEOUT_S))
        self._sidecar.close_idle()
        if self._member.thread.is_alive():
            raise NotSaved("the time ran out before the replica had left")
        unsaved, self._member.unsaved = self._member.unsaved, None
        if unsaved:
            raise NotSaved(describe(unsaved)) from unsaved

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.close()
        except NotSaved as error:
            if type(error.__cause__) is not redis.ConnectionError:
                raise
            log.error("saved nothing of %s, since its sidecar has gone: %s", self._group, error)

    def _hear(self, message: Message, answer: Answer) -> None:
        ledger = self._machine.ledger
        is_halted = ledger.halted or ledger.has_old_doubts()
        if message.client == self._client:
            if message.number in self._open:
                self._open[message.number] = Heard(answer, ledger, ledger.commands)
            if message.despite_halt and is_halted:
                self._repair = self._repair or ledger.history
        if not is_halted and not self._member.problem:
            self._repair = ""

    def _begin(self, timeout: float) -> float:
        """Returns the call's deadline. It takes no lock, since a fork may have copied one that was held."""
        if os.getpid() != self._process:
            raise Unavailable(FORKED)
        if threading.current_thread() is self._member.thread:
            raise RuntimeError("apply must not call its replica")
        return time.monotonic() + min(timeout, LONGEST_TIMEOUT_S)

    def _submit(self, deadline: float, **fields: Any) -> Heard:
        with self._member.changed:
            number = next(self._numbers)
            self._open[number] = None
            message = Message(self._client, number, next(iter(self._open)), **fields)
        try:
            return self._send(message, deadline)
        finally:
            with self._member.changed:
                del self._open[number]

    def _send(self, message: Message, deadline: float) -> Heard:
        member, problem = self._member, "there was no time to send it"
        if len(json.encode(message)) + REPAIR_BYTES * (message.despite_halt + bool(self._machine.ledger.initial)) > MAX_PAYLOAD_BYTES:
            raise ValueError(f"a command and its header must fit in {MAX_PAYLOAD_BYTES} bytes")
        has_effect, is_in_doubt = bool(message.command or message.resume), False
        waits = pauses()
        while True:
            with member.changed:
                while self._obstacle(inspects(message)) and left(deadline) and not member.closing.is_set():
                    if member.loss and not (message.despite_halt or message.review):
                        raise (InDoubt if is_in_doubt else Halted)(member.loss)
                    member.accepts_loss |= bool(member.loss) and not inspects(message)
                    member.changed.wait(left(deadline))
                if (obstacle := self._obstacle(inspects(message))) or not left(deadline):
                    raise (InDoubt if is_in_doubt else Unavailable)(obstacle or problem)
                view, ledger = member.view, self._machine.ledger
                if not is_in_doubt:
                    first_sent = ledger.history, ledger.commands
                elif not ledger.remembers(*first_sent, member.size):
                    raise InDoubt(FORGOTTEN)
                objection = "" if inspects(message) else member.doubters.objection(ledger.trusted(), 0)
                payload = self._encode(message)
            if objection:  # It could not be answered, so it is better not sent.
                problem = objection
                member.doubters.ask(self._sidecar, next(waits), left(deadline))
                continue
            sent_at = time.monotonic()
            try:
                # Tied to a view that is known to have total order, and to remember any earlier copy.
                self._sidecar.call("SEND", self._group, payload, "VIEW", view, timeout=left(deadline))
            except redis.RedisError as error:
                problem = str(error)
                is_in_doubt |= has_effect and not problem.startswith(NOT_SENT)
            else:
                heard = self._sound_answer(message, sent_at, deadline)
                if heard and heard.answer.halted:
                    raise InDoubt(HALTED) if is_in_doubt else Halted(HALTED)
                if heard:
                    return heard
                is_in_doubt, problem = has_effect, "this replica could not confirm its answer"
            with member.changed:
                member.changed.wait_for(lambda: member.view != view, RETRY_AFTER_S)  # noqa: B023

    def _obstacle(self, only_inspects: bool = False) -> str:
        if self._member.closing.is_set():
            return "the replica is closed"
        if self._member.problem or only_inspects:
            return self._member.problem
        ledger = self._machine.ledger
        return ledger.differs or (UNCONFIRMED if ledger.has_old_doubts() else "")

    def _encode(self, message: Message) -> bytes:
        message.initial = self._machine.ledger.initial if message.command else ""
        if message.despite_halt or message.review:
            message.repair = self._machine.ledger.earliest(self._machine.repair_seen, self._repair if message.review else "")
        if message.initial and len(whole := json.encode(structs.replace(message, ordered=self._machine.ordered()))) <= MAX_PAYLOAD_BYTES:
            return whole
        return json.encode(message)

    def _sound_answer(self, message: Message, sent_at: float, deadline: float) -> Heard | None:
        """The answer to a stable message, once every copy is known to be like the one that gave it."""
        now = time.monotonic()
        with self._member.changed:
            if not (heard := self._open[message.number]):
                return None
        since = now if now - sent_at > LATE_AFTER_S else 0
        return heard if inspects(message) or self._await_agreement(heard.ledger, heard.position, since, deadline) else None

    def _await_agreement(self, ledger: Ledger, position: int, since: float, deadline: float) -> bool:
        """Whether all copies turn out to be like this one at that position. Later doubts may never cease."""
        member, waits = self._member, pauses()
        while True:
            with member.changed:
                is_current, is_trusted = ledger is self._machine.ledger, ledger.trusted() >= position
                if is_current and is_trusted and not member.doubters.objection(position, since):
                    return True
                if not is_current or self._obstacle() or not left(deadline):
                    return False
                if not is_trusted:
                    member.changed.wait(left(deadline))
                    continue
            member.doubters.ask(self._sidecar, next(waits), left(deadline))


def pauses() -> Iterator[float]:
    """The others mostly settle a doubt within a moment of this replica."""
    return itertools.chain((0, 0.001, 0.004, 0.016), itertools.repeat(RETRY_AFTER_S))


def inspects(message: Message) -> bool:
    """A read despite a halt shows whatever this copy holds."""
    return message.despite_halt and not message.command


def left(deadline: float) -> float:
    return max(0, deadline - time.monotonic())
