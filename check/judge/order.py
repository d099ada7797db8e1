"""Total order, in the groups that ask for it."""

from collections import defaultdict

from .history import History, Stay
from .verdict import Verdict


def _longest(history: History) -> dict[tuple[str, int], Stay]:
    views = history.views if history.group.total else {}
    return {view: max(stays, key=lambda stay: len(stay.senders)) for view, stays in views.items()}


def total_order(history: History, verdict: Verdict) -> None:
    """What any member delivers in a view, even a doomed one, is a prefix of what the foremost does.

    `in_order_once` judges each sender's own order, so it is enough to compare who sent each message.
    """
    for view, longest in _longest(history).items():
        for stay in history.views[view]:
            pairs = enumerate(zip(stay.senders, longest.senders, strict=False))
            at = next((index for index, (one, other) in pairs if one != other), None)
            verdict.expect(at is None, "%s and %s differ at delivery %s", stay, longest, at)
            verdict.figures["of doomed members"] += not stay.survived


def replays_in_order(history: History, verdict: Verdict) -> None:
    """A replay, from a donor or a disk, goes straight on from whatever that process last applied of its view.

    Left out are those which lead to no view, or into a later epoch that may have lost messages.
    """
    places: dict[tuple[str, int], tuple[tuple[str, int], int]] = {}
    for view, longest in _longest(history).items():
        seqs = {sender: iter(stream.seqs) for sender, stream in longest.streams.items()}
        places |= {(sender, next(seqs[sender])): (view, at) for at, sender in enumerate(longest.senders)}
    for process in history.processes if places else ():
        leading_to = defaultdict(list)
        for t, sender, seq, _ in process.replays:
            if (sender, seq) in places:
                entered = next((index for index, stay in enumerate(process.stays) if stay.t >= t), None)
                leading_to[entered].append((t, *places[sender, seq]))
        for index, stay in enumerate(process.stays):
            reset = max((t for t in process.resets if t <= stay.t), default=0)
            following = {it.view: len(it.senders) for it in process.stays[:index] if it.t >= reset}
            for t, view, at in leading_to[index]:
                if t >= reset and (view[0] == stay.view[0] or stay.origin == "nothing-lost"):
                    due = following.get(view, at)
                    verdict.expect(at == due, "%s was replayed %s of %s, and not %s", stay, at, view, due)
                    following[view] = at + 1


JUDGES = [total_order, replays_in_order]
