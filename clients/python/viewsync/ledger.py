"""What replicas keep beside the application's state: answers, halts, repairs and failures.

Messages and the ledger are JSON, and the Go client's are the same. A client of 0.2.0 ignores and drops the fields
that it lacks, so none of those may decide whether a command is applied.
"""

import re
from contextlib import suppress
from hashlib import sha256

from msgspec import DecodeError, Raw, Struct, json

MOST_SESSIONS = 1024
MOST_FAILURES = 1024
UNREADABLE = "it cannot read a command that another replica sent"
UNLIKE = "its initial state is not that of the replica which sent the first command"
ORPHANED = "the only right copy has gone"
DELIBERATE = "apply itself raised"
STATE_LEFT = ", which left the state "  # and then digests of its types and of its value
ADDRESS = re.compile("0x[0-9a-f]{6,}")
NOTHING = Raw()
UNPARSED = DecodeError, UnicodeError, RecursionError
AROUND_COMMAND = re.compile(rb'(\{"client":.{0,200}?),"command":(.+?)((?:,"\w{1,20}":(?:true|"[^"]{0,200}")){0,6}\})', re.DOTALL)


class Message(Struct, omit_defaults=True):
    """With neither a command nor an epoch to resume, it only takes a place in the order, for a read or a review."""

    client: str
    number: int
    oldest: int  # the client will never again send a number below this
    command: Raw = NOTHING
    resume: str = ""
    despite_halt: bool = False
    omits: str | None = None  # if Go wrote the command, the fields that it leaves out when they are zero, or `*` for many
    defaults: str = ""  # the fields that Python has left out of it, since they had a default that is not zero
    readable: bool = False  # its sender could read the command
    initial: str = ""  # its sender's, if this may be the first command
    ordered: bytes = b""  # that state, compressed, for the order of its dicts
    zone: str = ""  # a Go sender's time zone, if the command has a time that is not in UTC
    repair: str = ""  # the history in which the repair began, as far as its sender knows
    review: bool = False  # asks whether this halt has been repaired
    compare: int = 0  # members that have yet to describe the state after this command's failure do so now
    failed: dict[int, str] = {}  # a note for the log: these commands failed at every member, with errors of these digests
    halts: bool = False  # they may have been answered by a member that has gone
    yields: str = ""  # this member is going to replace its copy, so its going hides nothing


def read_message(payload: bytes) -> Message | None:
    """None if it is not a replica's. msgspec cannot even skip some JSON that Go reads, so such a command is cut out."""
    with suppress(*UNPARSED):
        return json.decode(payload, type=Message)
    with suppress(*UNPARSED):
        if parts := AROUND_COMMAND.fullmatch(payload):
            message = json.decode(parts[1] + parts[3], type=Message)
            message.command = Raw(parts[2])
            return message
    return None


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
    commands: int = 0  # a command's position is this count, once it includes that command
    epoch: str = ""
    halted: bool = False
    initial: str = ""  # digests of the state's types and value, until the first command
    zone: str = ""  # the latest that a command has named
    history: str = ""  # the epoch since which nothing has been lost
    repair: str = ""  # the history in which the repair of this halt began
    loss: str = ""  # the epoch and position of the last note that halted the group; each member sends a copy
    doubts: dict[int, str] = {}  # why commands failed here that may not have failed elsewhere, by position
    undescribed: set[int] = set()  # the doubts that await one digest of the state, which costs a pass over it
    results: str = ""  # a digest of the results since the first of those
    failures: dict[int, str] = {}  # digests of the latest doubts that the group turned out to share
    noted: set[int] = set()  # the doubts that a note has named
    inherited: int = 0  # how many commands this copy had when it last came into a view, or lost a member
    differs: str = ""  # why this copy is known to lack a command

    def enter(self, epoch: str, origin: str) -> None:
        """Only those who begin an epoch find it new. The rest have the outcome from a snapshot."""
        if epoch != self.epoch and origin != "nothing-lost":
            self.history = epoch
        if epoch != self.epoch and origin == "may-have-lost":
            self._halt()
        self.epoch = epoch

    def _halt(self) -> None:
        self.halted = True
        # What was lost, or its repair, may overrule any answer from before.
        for session in self.sessions.values():
            session.answers = dict.fromkeys(session.answers, Answer(halted=True))

    def admits(self, message: Message) -> bool:
        """Follows a halt's repair, and says whether the message gets past the halt."""
        if message.resume == self.epoch:
            self.halted, self.repair = False, ""
        if not self.halted:
            return True
        if message.review:
            self.repair = self.earliest(self.repair, message.repair)
            if self.repair != self.history:
                self.repair = ""  # The caller is told to begin again.
            return bool(self.repair)
        if message.despite_halt and message.command:
            self.repair = self.earliest(self.repair, message.repair, self.history)
        return message.despite_halt

    def earliest(self, *histories: str) -> str:
        """One from before the last loss if there is any, and otherwise the present one if that is among them."""
        return min(filter(None, histories), key=lambda it: it == self.history, default="")

    def session(self, message: Message) -> Session:
        session = self.sessions.setdefault(message.client, Session({}))
        self.commands += 1
        session.used_at = self.commands
        if message.oldest > session.oldest:
            session.oldest = message.oldest
            session.answers = {n: it for n, it in session.answers.items() if n >= message.oldest}
        if len(self.sessions) > MOST_SESSIONS:
            del self.sessions[min(self.sessions, key=lambda client: self.sessions[client].used_at)]
        return session

    def remembers(self, history: str, position: int, members: int) -> bool:
        """Whether every command since then has a record that will outlast this view, whose members can each add one."""
        newer = sum(session.used_at > position for session in self.sessions.values())
        return history == self.history and newer + members <= MOST_SESSIONS

    def trusted(self) -> int:
        """How many commands come before the first doubt."""
        return min(self.doubts, default=self.commands + 1) - 1

    def lacks(self) -> int:
        """The first command that the group might lose if it went on from this copy, or 0. It never does from one that cannot read."""
        return 0 if self.differs.startswith(UNREADABLE) else min(self.doubts, default=0)

    def has_old_doubts(self) -> bool:
        return self.trusted() < self.inherited

    def may_be_lost(self, position: int) -> bool:
        """Whether a command that fails at every member now may have succeeded at one that has gone."""
        return position <= self.inherited and position not in self.noted and not self.doubts[position].startswith(DELIBERATE)

    def failure(self, position: int) -> str | None:
        """The same at two copies only if they were alike after the command, once that has been described."""
        return _digest(self.doubts[position]) if position in self.doubts else self.failures.get(position)

    def check_initial(self, first: Message) -> None:
        """States of other types cannot be compared."""
        if self.initial != first.initial and self.initial.split(" ")[0] == first.initial.split(" ")[0]:
            self.doubts[self.commands] = UNLIKE
            self.undescribed.add(self.commands)
        self.initial = ""

    def describe(self, fingerprint: str) -> None:
        for position in self.undescribed:
            self.doubts[position] += f"{STATE_LEFT}{fingerprint}{self.results}"
        self.undescribed, self.results = set(), ""

    def note_of(self, positions: list[int], *, halts: bool) -> Message:
        return Message("note", 0, 0, failed={at: _digest(self.doubts[at]) for at in positions}, halts=halts)

    def take_note(self, message: Message) -> None:
        forgotten = min(self.failures) if len(self.failures) == MOST_FAILURES else 0
        for position, error in message.failed.items():
            if position in self.undescribed:
                continue
            if position in self.doubts and _is_noted_by(_digest(self.doubts[position]), error):
                self.noted.add(position)
            elif forgotten < position <= self.commands and not self.failure(position):
                self.doubts[position] = "a command that was rejected when it was sent did not fail at its replay"
        if message.halts:
            loss = f"{self.epoch} {max(message.failed, default=0)}"
            if loss != self.loss and self.halted and (self.repair or self.history != self.epoch):
                self.history = loss  # A repair of the earlier halt does not count for this one.
            self.loss = loss
            self._halt()

    def is_orphaned(self) -> bool:
        return self.doubts.get(self.trusted() + 1, "").startswith(ORPHANED)

    def orphan(self, position: int) -> None:
        """A wrong copy with no right one to take is in doubt again, of a kind that halts the group."""
        self.doubts[position], self.differs = f"{ORPHANED}: {self.doubts[position]}", ""
        self.noted.discard(position)

    def distrust(self, why: str) -> None:
        self.doubts[self.commands] = f"a snapshot changed the state: {why} {self.doubts.get(self.commands, '')}".strip()
        self.noted.discard(self.commands)

    def settle(self, position: int) -> None:
        self.failures[position] = _digest(self.doubts.pop(position))
        self.noted.discard(position)
        if len(self.failures) > MOST_FAILURES:
            del self.failures[min(self.failures)]


def _digest(why: str) -> str:
    why = why.removeprefix(f"{ORPHANED}: ")
    error, state = why.rsplit(STATE_LEFT, 1) if STATE_LEFT in why else (why, "")
    return "unread" if why.startswith(UNREADABLE) else f"{short_hash(ADDRESS.sub('', error))} {state}".strip()


def _is_noted_by(failure: str, note: str) -> bool:
    """A later program may replay a note. If its state has other types, only the errors can be compared."""
    (error, *state), (noted_error, *noted_state) = failure.split(" "), note.split(" ")
    return error == noted_error and (state == noted_state or state[:1] != noted_state[:1])


def short_hash(text: str) -> str:
    return sha256(text.encode()).hexdigest()[:16]
