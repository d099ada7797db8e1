"""Which members of a view may count towards the next one's majority under a new name.

A server's *lives* are numbered from 0, and its nth restart ends life n.
"""

from ..record import NEVER
from .history import History, Stay, server_of
from .timeline import DEADLINE, KILLS


def _restarts(history: History, server: str, until: float) -> list[dict]:
    undos = history.timeline.lines["undo"]
    return [undo for undo in undos if server in undo.get("places", ()) and undo["began"] < until]


def _life(restarts: list[dict], t: float) -> int:
    return sum(restart["began"] <= t for restart in restarts)


def _process(name: str) -> str:
    return name.partition(".")[0]


def _possible_lives(history: History, name: str, restarts: list[dict]) -> dict[int, float]:
    """The lives in which the member can have got its name, each with the time from which a file can be its own.

    There is a doubt only if it read no view. It then came after the server's earlier members, and before others saw it.
    """
    if member := history.members.get(name):
        return {_life(restarts, member.process.first): member.stays[0].t}
    seen = next(stay.t for stay in history.stays if name in stay.members)
    earlier = (
        m for m in history.members.values() if m.process.server == server_of(name) and m.stays[0].t < seen
    )
    lives = (_life(restarts, m.process.first) + (_process(m.name) != _process(name)) for m in earlier)
    return {
        n: restarts[n - 1]["t"] if n else 0 for n in range(max(lives, default=0), _life(restarts, seen) + 1)
    }


def _kept_its_place(history: History, server: str, restarts: list[dict], since: float) -> bool:
    """Whether each of these restarts found a file, and the last found one that was written after `since`.

    A member spends its saved state before it gets a name, so unless it has a log, a kill leaves it no place. A
    later life may be killed before it has spent the file.
    """
    group = history.group
    if not restarts or any(group.name not in restart["places"][server] for restart in restarts):
        return False
    was_killed = any(f["id"] == restarts[0]["id"] and f["do"] in KILLS for f in history.timeline.faults)
    return restarts[-1]["places"][server][group.name] > since and (group.durable or not was_killed)


def _restarted_at(history: History, name: str, before: Stay, after: Stay) -> float:
    """When it had certainly restarted with its own place, if it ever did."""
    server = server_of(name)
    restarts = _restarts(history, server, after.t)
    for life, since in _possible_lives(history, name, restarts).items():
        if _kept_its_place(history, server, restarts[life:], since):
            if name in history.members:
                return restarts[life]["began"]
            if restarts[-1]["t"] > before.t - DEADLINE:
                return restarts[-1]["began"]
    return NEVER


def resumed(history: History, before: Stay, after: Stay) -> set[str]:
    """The members of one view that restarted with their places on disk, and are in the next under new names."""
    times = {name: _restarted_at(history, name, before, after) for name in before.members}
    restarted, first_start = {name for name, t in times.items() if t != NEVER}, min(times.values())
    # A member may vote and not be kept, as a leaver does.
    running = {name for name, member in history.members.items() if member.process.last > first_start}
    voters = restarted | set(before.members) & (running | set(after.members))
    # Any one disk may be old, so it takes so many that they meet every majority in two.
    has_slack = 2 * len(voters) >= len(before.members) + 2 or len(before.members) == 1
    renamed = {server_of(name) for name in after.members if name not in before.members}
    return {name for name in restarted if has_slack and server_of(name) in renamed}
