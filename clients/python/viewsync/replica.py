"""The application's calls. Each sends one message, again if need be, until that is stable."""

import itertools
import secrets
import threading
import time
from collections.abc import Callable
from typing import Generic, Self, TypeVar

import redis
from msgspec import Raw, json

from .errors import Halted, InDoubt, Rejected, Unavailable
from .machine import NOTHING, Answer, Command, Machine, Message, Result, State
from .member import HALTED, MAX_PAYLOAD_BYTES, Member, Sidecar

Found = TypeVar("Found")

TIMEOUT_S = 10.0
RETRY_AFTER_S = 0.05
NOT_SENT = ("REFUSED", "FULL", "NOGROUP")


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
        self._open: dict[int, Answer | None] = {}  # oldest first
        self._repaired = ""  # the halted epoch in which this client began a repair
        self._member = Member(self._sidecar, group, self._machine, self._hear)
        self._member.thread.start()

    def execute(self, command: Command, timeout: float = TIMEOUT_S, *, despite_halt: bool = False) -> Result:
        """Has every member apply the command once, and returns its result when they all have."""
        encoded = json.encode(command)
        self._machine.commands.decode(encoded)  # A command of the wrong type fails here, and is not sent.
        answer = self._submit(timeout, Raw(encoded), despite_halt=despite_halt)
        if answer.error:
            raise Rejected(answer.error)
        result: Result = self._machine.results.decode(answer.result)
        return result

    def read(
        self, look: Callable[[State], Found], timeout: float = TIMEOUT_S, *, despite_halt: bool = False
    ) -> Found:
        """Looks at a state that has every command which was answered before this call, at any member.

        `look` holds this member up. It must not change the state, and must copy whatever it returns.
        """
        deadline = time.monotonic() + timeout
        while True:
            view = self._member.view
            self._submit(deadline - time.monotonic(), despite_halt=despite_halt)
            with self._member.changed:
                # Otherwise the state may be half way through a rejoin.
                if self._member.view == view and not self._member.problem:
                    return look(self._machine.state)

    def resume(self, timeout: float = TIMEOUT_S) -> None:
        """Ends a halt, at every member. It is your word that the group may go on without what it has lost.

        It raises `Halted` if there was another loss since this replica began to repair. Repair it again.
        """
        self._submit(timeout, resumes=True)

    def close(self, timeout: float = 60.0) -> None:
        """Leaves the group. A sidecar with a data directory saves the state."""
        self._member.closing.set()
        with self._member.changed:
            self._member.changed.notify_all()
        self._member.thread.join(timeout)
        self._sidecar.pool.disconnect(inuse_connections=False)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _hear(self, message: Message, answer: Answer) -> None:
        if message.client == self._client and message.number in self._open:
            self._open[message.number] = answer
            if message.despite_halt and self._machine.ledger.halted:
                self._repaired = self._repaired or self._machine.ledger.epoch

    def _submit(
        self, timeout: float, command: Raw = NOTHING, resumes: bool = False, despite_halt: bool = False
    ) -> Answer:
        if threading.current_thread() is self._member.thread:
            raise RuntimeError("apply must not call its replica")
        with self._member.changed:
            number = next(self._numbers)
            self._open[number] = None
            message = Message(self._client, number, next(iter(self._open)), command, despite_halt=despite_halt)
        try:
            return self._send(message, resumes, time.monotonic() + timeout)
        finally:
            with self._member.changed:
                del self._open[number]

    def _send(self, message: Message, resumes: bool, deadline: float) -> Answer:
        if len(json.encode(message)) > MAX_PAYLOAD_BYTES:
            raise ValueError(f"a command and its header must fit in {MAX_PAYLOAD_BYTES} bytes")
        member, is_in_doubt, problem = self._member, False, "there was no time to send it"
        while view := self._await_view(deadline):
            if resumes and not message.resume:
                message.resume = self._repaired or view.decode().partition("#")[0]
            try:
                # Tied to a view that is known to have total order.
                send = "SEND", self._group, json.encode(message), "VIEW", view
                self._sidecar.call(*send, timeout=max(deadline - time.monotonic(), 0))
            except redis.RedisError as error:
                problem = str(error)
                is_in_doubt |= bool(message.command) and not problem.startswith(NOT_SENT)
            else:
                answer = self._open[message.number]
                if answer and resumes:
                    self._repaired = ""
                if answer and answer.halted:
                    raise InDoubt(HALTED) if is_in_doubt else Halted(HALTED)
                if answer:
                    return answer
                is_in_doubt, problem = bool(message.command), "another client has the seat"
            with member.changed:
                member.changed.wait_for(lambda: member.view != view, RETRY_AFTER_S)
        problem = "the replica is closed" if member.closing.is_set() else member.problem or problem
        raise InDoubt(problem) if is_in_doubt else Unavailable(problem)

    def _await_view(self, deadline: float) -> bytes | None:
        member = self._member
        with member.changed:
            while not member.closing.is_set() and (left := deadline - time.monotonic()) > 0:
                if not member.problem:
                    return member.view
                member.changed.wait(left)
        return None
