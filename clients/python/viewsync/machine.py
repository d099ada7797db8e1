"""The replicated state: the application's, and the ledger. It does no I/O."""

import inspect
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, TypeVar, get_type_hints

from msgspec import DecodeError, Raw, Struct, json, structs

from .codec import Codec
from .ledger import NOTHING, Answer, Ledger, Message
from .ledger import MOST_SESSIONS as MOST_SESSIONS
from .outline import Outline, Patches

State = TypeVar("State")
Command = TypeVar("Command")
Result = TypeVar("Result")

# A snapshot has the first format, which a client of 0.2.0 reads, unless it has numbers that JSON lacks.
FORMAT, FORMAT_WITH_NUMBERS = 1, 2

# These can come from the process or its machine, however deterministic `apply` is.
MAY_BE_LOCAL = MemoryError, OSError, RecursionError, ImportError, SystemError, SystemExit, KeyboardInterrupt

log = logging.getLogger("viewsync")


class Snapshot(Struct, omit_defaults=True):
    ledger: Raw
    state: Raw
    python: Patches | None = None
    go: Raw = NOTHING  # its patches


class Machine(Generic[State, Command, Result]):
    def __init__(self, initial: State, apply: Callable[[State, Command], Result]) -> None:
        hints, names = get_type_hints(apply), [*inspect.signature(apply).parameters, "return"]
        if len(names) != 3 or hints.keys() != set(names):
            raise TypeError("annotate apply(state, command) and its result: the types say how to read JSON")
        self._states, self.commands, self.results = (Codec(hints[it], is_state=it == names[0]) for it in names)
        self._initial, self._apply = (Raw(json.encode(initial)), Outline("state", initial).patches()), apply
        self.repair_seen = ""  # the ledger's `repair`, which this remembers for it through a loss
        self.reset()
        self.snapshot()

    def reset(self) -> None:
        self.state = self._read_state(*self._initial)
        self.ledger = Ledger(FORMAT, {})

    def capture(self) -> Callable[[], bytes]:
        """Takes a snapshot. The function checks and returns it, and may run while the machine goes on."""
        if self.ledger.differs:
            raise ValueError(self.ledger.differs)
        state, live = Raw(json.encode(self.state)), Outline("state", self.state)
        ledger = Raw(json.encode(structs.replace(self.ledger, format=FORMAT_WITH_NUMBERS if live.numbers else FORMAT)))

        def checked() -> bytes:
            live.check_copy(Outline("state", self._read_state(state, live.patches())))
            return json.encode(Snapshot(ledger, state, live.patches()))

        return checked

    def snapshot(self) -> bytes:
        return self.capture()()

    def restore(self, data: bytes) -> None:
        snapshot = json.decode(data, type=Snapshot)
        # From a copy, since its answers would otherwise keep all of `data` alive.
        ledger = json.decode(snapshot.ledger.copy(), type=Ledger)
        if ledger.format not in (FORMAT, FORMAT_WITH_NUMBERS):
            raise DecodeError(f"a snapshot has format {ledger.format}: upgrade this client")
        if snapshot.go:
            raise DecodeError("only Go can restore a Go replica's shared objects, NaN or infinity")
        if "history" not in json.decode(snapshot.ledger, type=dict[str, Raw]):  # as 0.2.0 wrote it
            ledger.history, ledger.rejected_since = ledger.epoch, ledger.commands
        self.state, self.ledger = self._read_state(snapshot.state, snapshot.python), ledger
        self.repair_seen = self.repair_seen or ledger.repair

    def _read_state(self, data: Raw, patches: Patches | None) -> State:
        state: State = self._states.decode(data, lacks_numbers=bool(patches and patches.numbers))
        if patches:
            Outline("state", state).patch(patches)
        return state

    def enter(self, epoch: str, origin: str) -> None:
        self.ledger.enter(epoch, origin)
        if not self.ledger.halted:
            self.repair_seen = ""

    def deliver(self, payload: bytes) -> tuple[Message, Answer] | None:
        try:
            message = json.decode(payload, type=Message)
        except (DecodeError, UnicodeError, RecursionError):
            log.warning("ignored a message that is not a replica's")
            return None
        is_admitted = self.ledger.admits(message)
        ends_repair = message.resume if is_admitted else message.review
        self.repair_seen = "" if ends_repair else self.repair_seen or self.ledger.repair
        if not is_admitted or not message.command:
            return message, Answer(halted=not is_admitted)
        session = self.ledger.session(message)
        if message.number < session.oldest:
            return None
        if message.number not in session.answers:
            session.answers[message.number] = self._execute(message)
        return message, session.answers[message.number]

    def _execute(self, message: Message) -> Answer:
        ledger = self.ledger
        try:
            command = self.commands.decode(message.command)
        except BaseException as error:
            ledger.doubts[ledger.commands] = describe(error)
            if message.readable and not ledger.differs:
                ledger.differs = f"it cannot read a command that another replica could: {describe(error)}"
            return ledger.reject(describe(error))
        stage = ""
        try:
            result = self._apply(self.state, command)
            stage = "the command was applied, but JSON cannot carry its result: "
            return Answer(encode("result", result))
        except BaseException as error:
            if isinstance(error, MAY_BE_LOCAL):
                ledger.doubts[ledger.commands] = describe(error)
            return ledger.reject(stage + describe(error))


def encode(name: str, value: object) -> Raw:
    encoded = json.encode(value)
    if value is not None and b"null" in encoded and (numbers := Outline(name, value).numbers):
        (path, _), number = numbers[0]
        raise ValueError(f"JSON cannot carry the {number} in {path}")
    return Raw(encoded)


def describe(error: BaseException) -> str:
    """Text that JSON can carry, whatever the error holds."""
    with suppress(Exception):
        return f"{type(error).__name__}: {error}".encode(errors="backslashreplace").decode()
    return type(error).__name__
