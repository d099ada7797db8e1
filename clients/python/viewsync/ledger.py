"""What replicas keep beside the application's state: answers, halts, repairs and rejections.

Messages and the ledger are JSON, and the Go client's are the same. A client of 0.2.0 ignores and drops the fields
that it lacks, so none of those may decide whether a command is applied.
"""

from msgspec import Raw, Struct

MOST_SESSIONS = 1024
MOST_REJECTIONS = 1024
NOTHING = Raw()


class Message(Struct, omit_defaults=True):
    """With neither a command nor an epoch to resume, it only takes a place in the order, for a read or a review."""

    client: str
    number: int
    oldest: int  # the client will never again send a number below this
    command: Raw = NOTHING
    resume: str = ""
    despite_halt: bool = False
    readable: bool = False  # its sender could read the command
    repair: str = ""  # the history in which the repair began, as far as its sender knows
    review: bool = False  # asks whether this halt has been repaired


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
    history: str = ""  # the epoch since which nothing has been lost
    repair: str = ""  # the history in which the repair of this halt began
    rejected: list[int] = []  # the positions of all rejections after `rejected_since`
    rejected_since: int = 0
    doubts: dict[int, str] = {}  # why commands failed here that may not have failed elsewhere, by position
    differs: str = ""  # why this copy is known to lack a command

    def enter(self, epoch: str, origin: str) -> None:
        """Only those who begin an epoch find it new. The rest have the outcome from a snapshot."""
        if epoch != self.epoch and origin != "nothing-lost":
            self.history = epoch
        if epoch != self.epoch and origin == "may-have-lost":
            self.halted = True
            # What was lost, or its repair, may overrule any answer from before.
            for session in self.sessions.values():
                session.answers = dict.fromkeys(session.answers, Answer(halted=True))
        self.epoch = epoch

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

    def reject(self, error: str) -> Answer:
        self.rejected.append(self.commands)
        if len(self.rejected) > MOST_REJECTIONS:
            self.rejected_since = self.rejected.pop(0)
        return Answer(error=error)

    def has_applied(self, position: int) -> bool:
        return self.rejected_since < position <= self.commands and position not in self.rejected
