"""The replicated state: the application's, and the ledger. It does no I/O."""

import inspect
import logging
import re
import secrets
import zlib
from collections.abc import Callable
from contextlib import suppress
from itertools import accumulate
from typing import Generic, TypeVar, cast, get_type_hints

from msgspec import DecodeError, Raw, Struct, json, structs

from .codec import Codec
from .errors import MAY_BE_LOCAL
from .ledger import MOST_SESSIONS as MOST_SESSIONS
from .ledger import DELIBERATE, UNREADABLE, Answer, Ledger, Message, read_message, short_hash
from .outline import Outline
from .patch import Patch, patched

State = TypeVar("State")
Command = TypeVar("Command")
Result = TypeVar("Result")

# A snapshot has the first format, which a client of 0.2.0 reads, unless its JSON alone would mislead that client.
FORMAT, SECOND_FORMAT = 1, 2

UNCARRIED = "the command was applied, but JSON cannot carry its result: "
# Well within what every member's stack can decode.
DEEPEST = 500
MOST_ORDERED_BYTES = 2 << 20  # A larger state would hardly fit in a message.
NOT_BRACKETS = re.compile(rb'"(?:[^"\\]|\\.)*+"|[^"[\]{}]++')

log = logging.getLogger("viewsync")


class Step(Struct, omit_defaults=True):
    """A message, or else a view."""

    message: bytes = b""
    epoch: str = ""
    origin: str = ""


class Source(Struct):
    """What a copy was made from. With no snapshot, that is the initial state."""

    snapshot: bytes = b""
    steps: list[Step] = []


class Snapshot(Struct, omit_defaults=True):
    ledger: Raw
    state: Raw
    patch: Patch | None = None
    omits: list[str] | None = None  # the fields that Go leaves out when they are zero, if Go wrote this
    defaults: list[str] = []  # the fields that Python has left out, since they had a default that is not zero
    source: Source | None = None  # stands for all the rest, so that its reader runs the commands itself


class Machine(Generic[State, Command, Result]):
    def __init__(self, initial: State, apply: Callable[[State, Command], Result]) -> None:
        hints, names = get_type_hints(apply), [*inspect.signature(apply).parameters, "return"]
        if len(names) != 3 or hints.keys() != set(names):
            raise TypeError("annotate apply(state, command) and its result: the types say how to read JSON")
        self._states, self.commands, self.results = (Codec(hints[it], is_state=it == names[0]) for it in names)
        # The initial state is what its JSON says, so `[[""] * 2] * 3` is three rows.
        self._initial = self._plain(initial)
        self._initial_digest = ""
        self._ordered: dict[str, bytes] = {}  # by the state's digest
        self._apply, self.is_in_view = apply, False
        self.repair_seen = ""  # the ledger's `repair`, which this remembers for it through a loss
        self.reset()
        self._capture_state()()

    def reset(self) -> None:
        self.state = self._read_state(*self._initial)
        self.ledger, self.is_in_view = Ledger(FORMAT, {}), False
        self.ledger.initial = self._initial_digest = self._initial_digest or self._fingerprint(sorts_dicts=False)
        self.source: Source | None = Source()  # kept until the group goes on

    def capture(self) -> Callable[[], bytes]:
        """Takes a snapshot. The function checks and returns it, and may run while the machine goes on.

        A copy that is in doubt, or that JSON would change, gives its source while it has that. Without one, the caller
        holds the snapshot back until its doubts are settled, unless it is in no view, where nobody can be asked.
        """
        if self.source:
            return self._state_or(Source(self.source.snapshot, self.source.steps.copy()))
        if self.is_in_view:
            return self._capture_state()
        try:
            data = self._capture_state()()
        except Exception as error:
            data = self._plain_copy(describe(error))
        return lambda: data

    def _plain_copy(self, why: str) -> bytes:
        """The group may have no other copy. Any other will replace this one, and if there is none, it is halted."""
        if self.ledger.differs:
            raise ValueError(self.ledger.differs)
        state, numbers = self._plain(self.state)
        self.state = self._read_state(state, numbers)
        self.ledger.distrust(why)
        log.error("a group that starts from this snapshot will be halted: %s", why)
        return json.encode(Snapshot(Raw(json.encode(structs.replace(self.ledger, format=SECOND_FORMAT))), state, numbers))

    @staticmethod
    def _plain(state: object) -> tuple[Raw, Patch | None]:
        data = json.encode(state)
        return Raw(data), Outline("state", state).patch_of_numbers() if b"null" in data else None

    def _state_or(self, source: Source) -> Callable[[], bytes]:
        def written() -> bytes:
            return json.encode(Snapshot(Raw(json.encode(Ledger(SECOND_FORMAT, {}))), Raw(b"null"), source=source))

        first = written
        with suppress(Exception):
            first = written if self.ledger.doubts else self._capture_state()

        def either() -> bytes:
            with suppress(Exception):
                return first()
            return written()

        return either

    def _capture_state(self) -> Callable[[], bytes]:
        if self.ledger.differs:
            raise ValueError(self.ledger.differs)
        state, live = Raw(json.encode(self.state)), Outline("state", self.state)
        written = SECOND_FORMAT if live.numbers or self.ledger.doubts else FORMAT
        ledger = Raw(json.encode(structs.replace(self.ledger, format=written)))

        def checked() -> bytes:
            if patch := live.patch_for(*self._states.decode_state(state, live.patch_of_numbers(), is_final=False)):
                copy, orders = self._states.decode_state(state, patch)  # afresh, as its reader will
                live.check_copy(patched(copy, patch, orders, {}), orders)
            return json.encode(Snapshot(ledger, state, patch, defaults=self._states.defaults_left_out(state)))

        return checked

    def snapshot(self) -> bytes:
        return self.capture()()

    def restore(self, data: bytes) -> None:
        snapshot = json.decode(data, type=Snapshot)
        # From a copy, since its answers would otherwise keep all of `data` alive.
        ledger = json.decode(snapshot.ledger.copy(), type=Ledger)
        if ledger.format not in (FORMAT, SECOND_FORMAT):
            raise DecodeError(f"a snapshot has format {ledger.format}: upgrade this client")
        if snapshot.source:
            self.reset()
            if snapshot.source.snapshot:
                self.restore(snapshot.source.snapshot)
            for step in snapshot.source.steps:
                if step.epoch:
                    self._enter_epoch(step.epoch, step.origin)
                else:
                    self.deliver(step.message)
            self.source = snapshot.source
            return
        if snapshot.omits is not None:
            self._states.check_defaults(snapshot.state, snapshot.omits)
        if "history" not in json.decode(snapshot.ledger, type=dict[str, Raw]):  # as 0.2.0 wrote it
            ledger.history = ledger.epoch
        self.state, self.ledger = self._read_state(snapshot.state, snapshot.patch), ledger
        self.repair_seen, self.source = self.repair_seen or ledger.repair, Source(data)

    def _read_state(self, data: Raw, patch: Patch | None) -> State:
        copy, orders = self._states.decode_state(data, patch)
        return cast(State, patched(copy, patch, orders, {}))

    def enter(self, epoch: str, origin: str, *, has_lost_a_member: bool = False) -> None:
        if has_lost_a_member or not self.is_in_view:
            self.is_in_view, self.ledger.inherited = True, self.ledger.commands
        if self.source and epoch != self.ledger.epoch:
            self.source.steps.append(Step(epoch=epoch, origin=origin))
        self._enter_epoch(epoch, origin)
        if not self.ledger.halted:
            self.repair_seen = ""

    def _enter_epoch(self, epoch: str, origin: str) -> None:
        if epoch != self.ledger.epoch and self.ledger.undescribed:  # A founder may be unable to send until it has given a snapshot.
            self.ledger.describe(self._fingerprint())
        self.ledger.enter(epoch, origin)

    def deliver(self, payload: bytes) -> tuple[Message, Answer] | None:
        if not (message := read_message(payload)):
            log.warning("ignored a message that is not a replica's")
            return None
        if self.is_in_view and (message.command or not self.ledger.doubts):
            self.source = None
        if self.source and (message.command or message.resume or message.review or message.compare or message.failed):
            self.source.steps.append(Step(payload))
        if message.compare in self.ledger.undescribed:
            self.ledger.describe(self._fingerprint())
        if message.failed:
            self.ledger.take_note(message)
        is_admitted = self.ledger.admits(message)
        ends_repair = message.resume if is_admitted else message.review
        self.repair_seen = "" if ends_repair else self.repair_seen or self.ledger.repair
        if not is_admitted or not message.command:
            return message, Answer(halted=not is_admitted)
        session = self.ledger.session(message)
        if message.number < session.oldest:
            return None
        if message.number not in session.answers:
            self._take_order(message)
            session.answers[message.number] = self._execute(message)
            self.ledger.check_initial(message)
            self.ledger.zone = message.zone or self.ledger.zone
        return message, session.answers[message.number]

    def ordered(self) -> bytes:
        """The state before the first command, for replicas whose dicts are equal but have another order."""
        if self.ledger.initial not in self._ordered:
            is_of_use = len(self._initial[0]) <= MOST_ORDERED_BYTES and b',"' in bytes(self._initial[0])
            self._ordered = {self.ledger.initial: zlib.compress(json.encode(self.state), 3) if is_of_use else b""}
        return self._ordered[self.ledger.initial]

    def _take_order(self, first: Message) -> None:
        if first.ordered and self.ledger.initial not in ("", first.initial):
            with suppress(Exception):  # This copy is then in doubt.
                state = self._read_state(Raw(zlib.decompress(first.ordered)), self._initial[1])
                if self._states.canonical(state) == self._states.canonical(self.state):
                    self.state = state
                    self.ledger.initial = self._fingerprint(sorts_dicts=False)

    def _execute(self, message: Message) -> Answer:
        ledger = self.ledger
        try:
            command = self.commands.decode(message.command)
            if message.omits is not None:
                self.commands.check_defaults(message.command, message.omits.split(","), "command")
        except BaseException as error:
            why = ledger.doubts[ledger.commands] = f"{UNREADABLE}: {describe(error)}"
            if message.readable:
                ledger.differs = ledger.differs or why
            return Answer(error=describe(error))
        stage = ""
        try:
            result = self._apply(self.state, command)
            stage = UNCARRIED
            answer = Answer(encode("result", result))
            if ledger.undescribed:
                ledger.results = short_hash(f"{ledger.results} {ledger.commands} {self.results.canonical(result)}")
            return answer
        except BaseException as error:
            if isinstance(error, PermissionError) and error.errno is None:  # which the system would have set
                ledger.doubts[ledger.commands] = f"{DELIBERATE} {describe(error)}"
            elif isinstance(error, MAY_BE_LOCAL):  # which can strike each member at another step
                ledger.doubts[ledger.commands] = describe(error)
                ledger.undescribed.add(ledger.commands)
            return Answer(error=stage + describe(error))

    def _fingerprint(self, *, sorts_dicts: bool = True) -> str:
        """If the state cannot be written, it is like no other."""
        with suppress(Exception):
            value = self._states.canonical(self.state, sorts_dicts=sorts_dicts)
            return f"{short_hash(self._states.layout + self.results.layout)} {short_hash(value)}"
        return secrets.token_hex(8)


def encode(name: str, value: object) -> Raw:
    encoded = json.encode(value)
    if value is not None and b"null" in encoded and (numbers := Outline(name, value).numbers):
        (path, _), number = numbers[0]
        raise ValueError(f"JSON cannot carry the {number} in {path}")
    if encoded.count(b"[") + encoded.count(b"{") > DEEPEST:
        if DEEPEST + 1 in accumulate(1 if it in b"[{" else -1 for it in NOT_BRACKETS.sub(b"", encoded)):
            raise ValueError(f"the {name} is nested more than {DEEPEST} deep")
    return Raw(encoded)


def describe(error: BaseException) -> str:
    """Text that JSON can carry, whatever the error holds."""
    with suppress(Exception):
        return f"{type(error).__name__}: {error}".encode(errors="backslashreplace").decode()
    return type(error).__name__
