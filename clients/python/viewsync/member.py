"""Keeps a machine in its group: joins, applies and acknowledges events, gives snapshots, and joins again."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

import redis
from msgspec import DecodeError, json

from . import doubts
from .doubters import Doubters, warn
from .ledger import Answer, Ledger, Message
from .machine import Machine, describe, log
from .sidecar import MAX_PAYLOAD_BYTES, Sidecar, call

POLL_MS = 200
REJOIN_AFTER_S = 0.1
RETRY_AFTER_S = 0.05
NOTE_WITHIN_S = 0.5
HALTED = "commands may have been lost: repair the state with despite_halt=True, and call resume"
MAY_BE_LOST = "restart the replicas if that can cure this, or else repair the state with despite_halt=True and call resume"


class Member:
    def __init__(
        self,
        url: str,
        group: str,
        machine: Machine[Any, Any, Any],
        on_answer: Callable[[Message, Answer], None],
        on_poll: Callable[[], None],
    ) -> None:
        # Connections that calls cannot use up. They stay open, since the token may change.
        self._sidecar, self._asking, self._warning = Sidecar(url), Sidecar(url), Sidecar(url)
        self._group, self._machine, self._on_answer, self._on_poll = group, machine, on_answer, on_poll
        self.changed = threading.Condition()  # guards the machine, and the next four
        self.view = b""
        self.size = 0  # of the view
        self.problem = "it has not joined yet"  # why it cannot send, if it cannot
        self._me, self._view_problem = b"", ""
        self._witnesses: set[bytes] = set()  # whose word on a command may be needed
        self._parts: list[bytes] = []
        self._giving: dict[int, Future[None]] = {}  # by the snapshot's id
        self._latest: int | None = None  # the snapshot that would be the saved one, if it left now
        self._refusal = ""  # why the latest snapshot could not be made
        self._replaceable: Ledger | None = None
        self.loss = ""  # what no member could restore, and so halts the group
        self.accepts_loss = False  # the application has begun to repair that
        self._settler: threading.Thread | None = None
        self.doubters = Doubters(group)
        self._warner: threading.Thread | None = None
        self._warned = b"", 0  # in which view, and of which command
        self._owes_acknowledgement = False  # of a message
        self.unsaved: BaseException | None = None  # why the sidecar lacks the state that this member last had
        self.closing = threading.Event()
        self.thread = threading.Thread(target=self._run, name=f"viewsync {group}", daemon=True)

    def _run(self) -> None:
        logged = ""
        while not self.closing.is_set():
            # Its end costs the state, so it waits for a paused sidecar, even in the middle of a reply.
            connection = self._sidecar.connection(protocol=3, socket_timeout=None)
            try:
                self._take_part(connection)
                problem = "it has left the group"
            except Exception as error:
                problem = describe(error)
                if self.view and self._replaceable is not self._machine.ledger:
                    self.unsaved = error
            connection.disconnect()
            if (problem != logged or self.view) and not self.closing.is_set():
                log.warning("joins %s again: %s", self._group, problem)
            with self.changed:
                self.view, self.problem, logged, self._giving, self._refusal = b"", problem, problem, {}, ""
                self._machine.is_in_view = False
                self.changed.notify_all()
            self.closing.wait(REJOIN_AFTER_S)
        for sidecar in self._sidecar, self._asking, self._warning:
            sidecar.close_idle()

    def _take_part(self, connection: Any) -> None:
        for sidecar in self._sidecar, self._asking, self._warning:
            sidecar.call("PING")
        with suppress(redis.ResponseError):  # from a sidecar of 0.4.0
            call(connection, "CLIENT", "HEARTBEAT", "ON")  # or a proxy would close it while `apply` stalls
        call(connection, "JOIN", self._group, "QUICKRETURN", "WITHORDER")
        self.problem = "it is in no view yet: see `viewsync status`"
        is_leaving, reported = False, ["SERVING"]
        unsaved: OSError | None = None  # the sidecar's own word
        while True:
            if self.closing.is_set() and not is_leaving:
                is_leaving = True
                call(connection, "LEAVE", self._group)
            self._on_poll()
            events = self._next_events(connection)
            has_left = any(kind == b"left" for kind, *_ in events[-1:])
            with self.changed:
                for kind, *fields in events:
                    self._handle(connection, kind, fields)
                self.changed.notify_all()
                if self.view and self._replaceable is self._machine.ledger:
                    raise ValueError(self._machine.ledger.differs or "a command failed at each member in another way")
                if self.view and self._machine.ledger.doubts and not self._settler:
                    self._settler = threading.Thread(target=self._settle_doubts, daemon=True)
                    self._settler.start()
            self._collect_snapshots(connection, waits=has_left)
            unsaved = next((OSError(it[1].decode()) for it in events if it[0] == b"unsaved"), unsaved)
            if has_left:
                self.unsaved = self.unsaved or unsaved
                return
            if reported != (health := self._health()):
                reported = health
                call(connection, "REPORT", self._group, *health)
                if health[0] == "FAILING":
                    log.error("the replica of %s is failing: %s", self._group, health[1])

    def _next_events(self, connection: Any) -> Any:
        """Acknowledges the events before, unless the others have yet to be warned that this copy is in doubt."""
        if self._warner and not self._warner.is_alive():
            self._warner = None
        if self._owes_acknowledgement and not self._warner:
            with self.changed:
                lacks = self._machine.ledger.lacks() if self._machine.is_in_view else 0
            if lacks and self._warned != (self.view, lacks):
                self._warned = self.view, lacks
                self._warner = threading.Thread(target=warn, args=(self._warning, self._group, lacks), daemon=True)
                self._warner.start()
        if self._warner:  # It reads on, since the others may be waiting for its reply to their own warnings.
            return call(connection, "READ", self._group, "TIMEOUT", 1)[1]
        self._owes_acknowledgement = False
        return call(connection, "NEXT", self._group, "TIMEOUT", POLL_MS)

    def _health(self) -> list[str]:
        if failure := self._machine.ledger.differs or self._refusal:
            return ["FAILING", failure[:400]]
        return ["HALTED", self.loss[:400] or HALTED] if self.loss or self._machine.ledger.halted else ["SERVING"]

    def _handle(self, connection: Any, kind: bytes, fields: list[Any]) -> None:
        match kind:
            case b"message" | b"replay":
                self._owes_acknowledgement = True
                if answered := self._machine.deliver(fields[1]):
                    self._on_answer(*answered)
                    self.loss = "" if answered[0].failed else self.loss
                    self._witnesses.discard(answered[0].yields.encode())
            case b"view":
                self.view, self._me, origin, members, order, *_ = fields
                self.size, self.unsaved = len(members), None
                self.doubters.enter(members)
                gone, self._witnesses = self._witnesses.difference(members), set(members)
                self._machine.enter(self.view.decode().partition("#")[0], origin.decode(), has_lost_a_member=bool(gone))
                unordered = f'the fleet file must say groups.{self._group}.order = "total"'
                self.problem = self._view_problem = "" if order == b"total" else unordered
            case b"primary":
                self.problem = self._view_problem
            case b"minority":
                self.problem = "it cannot reach a majority"
            case b"excluded":
                self.problem = "it has lost its place in the group"
                self.unsaved = self._latest = None
                self._machine.is_in_view = False
            case b"reset":
                self._parts = []
                self._machine.reset()
            case b"snapshot-part":
                self._parts.append(fields[0])
            case b"snapshot-end":
                self._machine.restore(b"".join(self._parts))
                self._parts = []
            case b"snapshot-wanted":
                given: Future[None] = Future()
                self._latest, self._giving[fields[0]] = fields[0], given
                try:
                    # From another thread, so that this member does not fall behind.
                    giving = fields[0], self._capture(), given
                    threading.Thread(target=self._give, args=giving, daemon=True).start()
                except BaseException as error:
                    given.set_exception(error)
            case b"request":
                if asked := doubts.read_question(fields[2]):
                    if asked.lacks:
                        self.doubters.hear(fields[1], asked.lacks)
                    with suppress(redis.ResponseError):
                        call(connection, "REPLY", self._group, fields[0], doubts.reply(self._machine.ledger, asked))

    def _capture(self) -> Callable[[], bytes]:
        """In a view, no snapshot leaves a copy that may have failed alone: its readers would seem to have failed too."""
        machine, checked = self._machine, self._machine.capture()
        ledger, position = machine.ledger, machine.ledger.commands

        def once_trusted() -> bytes:
            with self.changed:
                while ledger.trusted() < position and ledger.trusted() + 1 not in ledger.noted and not self.loss:
                    if ledger.differs or ledger is not machine.ledger or not machine.is_in_view:
                        raise ValueError("a command failed here, and may not have elsewhere")
                    self.changed.wait()
            return checked()

        return once_trusted if machine.is_in_view and ledger.doubts and not machine.source else checked

    def _give(self, snapshot: int, checked: Callable[[], bytes], given: Future[None]) -> None:
        try:
            data = checked()
            starts = range(0, len(data), MAX_PAYLOAD_BYTES)
            for start in starts:
                part = data[start : start + MAX_PAYLOAD_BYTES]
                self._sidecar.call("SNAPSHOT", self._group, snapshot, "PART", part)
            self._sidecar.call("SNAPSHOT", self._group, snapshot, "END", len(starts))
            given.set_result(None)
        except BaseException as error:
            given.set_exception(error)

    def _collect_snapshots(self, connection: Any, waits: bool) -> None:
        for snapshot in [it for it, given in self._giving.items() if waits or given.done()]:
            error = self._giving.pop(snapshot).exception()
            is_unwanted = isinstance(error, redis.ResponseError) and str(error).startswith("CANCELLED")
            if snapshot == self._latest:
                self.unsaved = error
            if not is_unwanted:
                self._refusal = f"it cannot give a snapshot: {describe(error)}" if error else ""
            if error:
                with suppress(redis.ResponseError):
                    call(connection, "SNAPSHOT", self._group, snapshot, "ABORT")

    def _settle_doubts(self) -> None:
        members, first, stuck_since = 0, 0, 0.0
        while True:
            with self.changed:
                ledger, view = self._machine.ledger, self.view
                if not (ledger.doubts and view):
                    self._settler, self.loss, self.accepts_loss = None, "", False
                    self.changed.notify_all()
                    return
                if first != min(ledger.doubts):
                    stuck_since = time.monotonic()
                first, asked, members = min(ledger.doubts), doubts.question(ledger), max(members, self.size)
            # A leaver's sends are held, so it must ask again to profit from the others' notes. A slow send gets ever longer.
            patience = NOTE_WITHIN_S + time.monotonic() - stuck_since
            with suppress(redis.RedisError, DecodeError):
                if not asked.failed_at:
                    self._asking.call("SEND", self._group, json.encode(Message("note", 0, 0, compare=first)), "VIEW", view, timeout=patience)
                    continue
                self._ask(ledger, asked, view, members, patience)
            if first in ledger.doubts:
                time.sleep(RETRY_AFTER_S)

    def _ask(self, ledger: Ledger, asked: doubts.Question, view: bytes, members: int, patience: float) -> None:
        heard = doubts.replies(self._asking.call("CALL", self._group, json.encode(asked), "VIEW", view))
        with self.changed:
            shared, needs_note, yielding = verdict = doubts.judge(ledger, asked, heard, members)
            rejoins = doubts.may_rejoin(ledger, verdict, self._me, heard, members)
            loss = doubts.loss(ledger, verdict, heard)
            note, judged = ledger.note_of(shared, halts=bool(loss)), {at: ledger.doubts[at] for at in shared}
            self.loss = f"{MAY_BE_LOST}: {loss}" if loss and not self.accepts_loss else ""
            if yielding and not self.loss or any(it and it.trusted > ledger.trusted() for it in heard.values()):
                self._machine.source = None  # whose reader might fail anew, and never get a right copy
            self.changed.notify_all()
        if self.loss:
            return
        if needs_note:
            self._asking.call("SEND", self._group, json.encode(note), "VIEW", view, timeout=patience)
        if rejoins:
            self._asking.call("SEND", self._group, json.encode(Message("note", 0, 0, yields=self._me.decode())), "VIEW", view)
            self._replaceable = ledger
        with self.changed:
            for position, _ in [] if yielding else sorted(judged.items() & ledger.doubts.items()):
                ledger.settle(position)
            self.changed.notify_all()
