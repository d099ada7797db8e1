"""A command failed here, perhaps for a reason of this process's own, so this copy is in doubt.

It is trusted again only if the right copy failed there in the same way. The right copy is one that is not in doubt,
or if all are, one that most share. A member that does not answer, or has forgotten, proves nothing.
When all have failed, a note in the log says so, since after a crash nobody else could tell that from a lost command.
"""

from itertools import takewhile
from statistics import mode
from typing import Any, NamedTuple

from msgspec import DecodeError, Struct, json

from .ledger import MOST_FAILURES, UNREADABLE, Ledger


class Question(Struct):
    failed_at: list[int]
    lacks: int = 0  # the first command whose effect the asker may lack


class Reply(Struct):
    failures: dict[int, str]  # how its copy failed at those positions, where it did
    commands: int
    trusted: int  # how many of those commands come before its first doubt
    inherited: int
    differs: bool
    lacks: int = 0


class Verdict(NamedTuple):
    shared: list[int]  # the first doubts, which the right copy has too
    needs_note: bool = False
    # If no copy is right yet, since too few are alike, this member must take another's. Then `shared` stays in doubt.
    yielding: bytes = b""


def question(ledger: Ledger) -> Question:
    """It is empty until the first doubt has been described."""
    return Question(list(takewhile(lambda at: at not in ledger.undescribed, sorted(ledger.doubts)[:MOST_FAILURES])), ledger.lacks())


def read_question(request: bytes) -> Question | None:
    try:
        return json.decode(request, type=Question)
    except (DecodeError, UnicodeError, RecursionError):
        return None


def reply(ledger: Ledger, asked: Question) -> bytes:
    failures = {at: failure for at in asked.failed_at if (failure := ledger.failure(at))}
    described = min(ledger.undescribed, default=ledger.commands + 1) - 1  # A question can overtake messages.
    return json.encode(Reply(failures, described, ledger.trusted(), ledger.inherited, bool(ledger.differs), ledger.lacks()))


def replies(outcomes: list[Any]) -> dict[bytes, Reply | None]:
    """What `CALL` gave, by member, oldest first."""
    return {member: json.decode(body, type=Reply) if result == b"reply" else None for member, result, body in outcomes}


def judge(ledger: Ledger, asked: Question, heard: dict[bytes, Reply | None], members: int) -> Verdict:
    """Marks the copy if it is wrong. `members` is the size of the largest view since the doubt arose."""
    alike, first = {member: it for member, it in heard.items() if it and not it.differs}, asked.failed_at[0]
    if ledger.differs or not alike:
        is_best_gone = all(it and (it.differs or it.trusted < first) and first <= it.inherited for it in heard.values())
        if is_best_gone and ledger.differs and not ledger.is_orphaned() and not any(it.startswith(UNREADABLE) for it in ledger.doubts.values()):
            ledger.orphan(first)
        return Verdict([])
    why, best = ledger.doubts[first], max(alike.values(), key=lambda it: it.trusted)
    if not (needs_note := best.trusted < first):
        alike, last = {member: it for member, it in alike.items() if it is best}, best.trusted
    elif None in heard.values():
        if why.startswith(UNREADABLE):
            ledger.differs = why  # A client of 0.2.0 never replies, and may be gone before it is asked again.
        return Verdict([])
    else:
        last = min(it.commands if it.trusted == best.trusted else 0 for it in alike.values())
    shared: list[int] = []
    for position in (at for at in asked.failed_at if at <= last):
        failures = [it.failures.get(position) for it in alike.values()]
        right = None if None in failures else mode(failures)
        others = [member for member, it in alike.items() if it.failures.get(position) != right]
        is_tied = right and 2 * len(others) >= len(alike) and members > 2
        if not is_tied and right == ledger.failure(position):
            shared.append(position)
            alike = {member: it for member, it in alike.items() if member not in others}
        elif shared:  # Until those are settled, this copy's word on them must count.
            break
        elif is_tied:
            return Verdict([first], first not in ledger.noted, others[-1])
        else:
            ledger.differs = why if why.startswith(UNREADABLE) else f"it failed at a command as another replica did not: {why}"
            break
    return Verdict(shared, needs_note and bool(shared))


def loss(ledger: Ledger, verdict: Verdict, heard: dict[bytes, Reply | None]) -> str:
    """The first failure, if any, of a command whose outcome may be known only to a member that has gone."""
    unseen = min((it.inherited for it in heard.values() if it), default=0) if verdict.needs_note else -1
    return next((ledger.doubts[at] for at in verdict.shared if at <= unseen and ledger.may_be_lost(at)), "")


def may_rejoin(ledger: Ledger, verdict: Verdict, me: bytes, heard: dict[bytes, Reply | None], members: int) -> bool:
    """Whether this copy must be replaced, and the group can spare this member meanwhile.

    Without a majority of right copies they go one at a time, from a view that still has all its `members`.
    """
    is_whole = len(heard) >= max(members, 3) and None not in heard.values()
    if verdict.yielding:
        return verdict.yielding == me and is_whole and not verdict.needs_note
    wrong = [member for member, it in heard.items() if not it or it.differs or it.trusted <= ledger.trusted()]
    if not ledger.differs or len(wrong) == len(heard):
        return False
    is_next = wrong[:1] == [me] and is_whole
    return 2 * len(wrong) < len(heard) or is_next and not ledger.differs.startswith(UNREADABLE)
