"""A command failed here, perhaps for a reason of this process's own. The other members say whether they applied it."""

from typing import Any

from msgspec import DecodeError, Struct, json

from .ledger import MOST_REJECTIONS, Ledger


class Question(Struct):
    failed_at: list[int]


class Reply(Struct):
    applied: list[int]
    commands: int
    sound: bool  # it has no doubts of its own


def question(ledger: Ledger) -> Question:
    return Question(sorted(ledger.doubts)[:MOST_REJECTIONS])


def reply(ledger: Ledger, request: bytes) -> bytes | None:
    try:
        positions = json.decode(request, type=Question).failed_at
    except (DecodeError, UnicodeError, RecursionError):
        return None
    return json.encode(Reply(list(filter(ledger.has_applied, positions)), ledger.commands, not ledger.doubts))


def settle(ledger: Ledger, asked: Question, outcomes: list[Any]) -> bool:
    """Takes what `CALL` gave. Returns whether this copy is wrong, and a majority has a right one to replace it."""
    replies = [json.decode(body, type=Reply) for _, result, body in outcomes if result == b"reply"]
    if (applied := [at for it in replies for at in it.applied]) and not ledger.differs:
        ledger.differs = f"it failed at a command that another replica applied: {ledger.doubts[applied[0]]}"
    if not ledger.differs and sum(it.commands >= asked.failed_at[-1] for it in replies) == len(outcomes):
        for position in asked.failed_at:
            del ledger.doubts[position]
    return 2 * sum(it.sound and bool(it.applied) for it in replies) > len(outcomes)
