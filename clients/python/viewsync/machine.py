"""The replicated state: the application's, and what makes each command count once. It does no I/O.

Messages and snapshots are JSON, and the Go client's are the same.
"""

import inspect
import logging
from collections.abc import Callable
from typing import Generic, TypeVar, get_type_hints

from msgspec import DecodeError, Raw, Struct, json

State = TypeVar("State")
Command = TypeVar("Command")
Result = TypeVar("Result")

FORMAT = 1
MOST_SESSIONS = 1024
NOTHING = Raw()

log = logging.getLogger("viewsync")


class Message(Struct, omit_defaults=True):
    """With neither a command nor an epoch to resume, it only takes a place in the order, for a read."""

    client: str
    number: int
    oldest: int  # the client will never again send a number below this
    command: Raw = NOTHING
    resume: str = ""
    despite_halt: bool = False


class Answer(Struct, omit_defaults=True):
    result: Raw = NOTHING
    error: str = ""
    halted: bool = False


class Session(Struct):
    """The answers that one client may ask for again."""

    answers: dict[int, Answer]
    oldest: int = 0
    used_at: int = 0


class Ledger(Struct):
    format: int
    sessions: dict[str, Session]
    commands: int = 0
    epoch: str = ""
    halted: bool = False


class Snapshot(Struct):
    ledger: Ledger
    state: Raw


class Machine(Generic[State, Command, Result]):
    def __init__(self, initial: State, apply: Callable[[State, Command], Result]) -> None:
        hints, names = get_type_hints(apply), [*inspect.signature(apply).parameters, "return"]
        if len(names) != 3 or hints.keys() != set(names):
            raise TypeError("annotate apply(state, command) and its result: the types say how to read JSON")
        self._states, self.commands, self.results = (json.Decoder(hints[name]) for name in names)
        self._initial, self._apply = json.encode(initial), apply
        self.reset()

    def reset(self) -> None:
        self.state: State = self._states.decode(self._initial)
        self.ledger = Ledger(FORMAT, {})

    def snapshot(self) -> bytes:
        return json.encode(Snapshot(self.ledger, Raw(json.encode(self.state))))

    def restore(self, data: bytes) -> None:
        snapshot = json.decode(data, type=Snapshot)
        if snapshot.ledger.format != FORMAT:
            raise DecodeError(f"a snapshot has format {snapshot.ledger.format}: upgrade this client")
        self.state = self._states.decode(snapshot.state)
        # Read afresh, since its answers would otherwise keep all of `data` alive.
        self.ledger = json.decode(json.encode(snapshot.ledger), type=Ledger)

    def enter(self, epoch: str, origin: str) -> None:
        """Only those who begin an epoch find it new. The rest have the outcome from a snapshot."""
        if epoch != self.ledger.epoch and origin == "may-have-lost":
            self.ledger.halted = True
            # What was lost, or its repair, may overrule any answer from before.
            for session in self.ledger.sessions.values():
                session.answers = dict.fromkeys(session.answers, Answer(halted=True))
        self.ledger.epoch = epoch

    def deliver(self, payload: bytes) -> tuple[Message, Answer] | None:
        try:
            message = json.decode(payload, type=Message)
        except (DecodeError, UnicodeError):
            log.warning("ignored a message that is not a replica's")
            return None
        if message.resume == self.ledger.epoch:
            self.ledger.halted = False
        is_refused = self.ledger.halted and not message.despite_halt
        if is_refused or not message.command:
            return message, Answer(halted=is_refused)
        session = self._session(message)
        if message.number < session.oldest:
            return None
        if message.number not in session.answers:
            session.answers[message.number] = self._execute(message.command)
        return message, session.answers[message.number]

    def _session(self, message: Message) -> Session:
        sessions = self.ledger.sessions
        session = sessions.setdefault(message.client, Session({}))
        self.ledger.commands += 1
        session.used_at = self.ledger.commands
        if message.oldest > session.oldest:
            session.oldest = message.oldest
            session.answers = {n: it for n, it in session.answers.items() if n >= message.oldest}
        if len(sessions) > MOST_SESSIONS:
            del sessions[min(sessions, key=lambda client: sessions[client].used_at)]
        return session

    def _execute(self, command: Raw) -> Answer:
        try:
            return Answer(Raw(json.encode(self._apply(self.state, self.commands.decode(command)))))
        except (MemoryError, OSError):
            raise  # Other members may have got further, so this copy must be replaced.
        except Exception as error:
            return Answer(error=f"{type(error).__name__}: {error}")
