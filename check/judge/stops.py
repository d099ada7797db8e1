"""What must outlive a stop of many servers."""

from collections import Counter
from itertools import accumulate, combinations, pairwise

from ..plans import Group
from ..record import NEVER, SECOND
from .commits import committed_by_the_end
from .history import History, Stay, last_view, server_of
from .requests import Requests
from .timeline import Timeline
from .verdict import Verdict
from .views import stable_by_the_end


def _restarts(timeline: Timeline, group: str) -> list[dict]:
    return [line for line in timeline.lines["restart"] if line["group"] == group]


def _is_proved(restart: dict) -> bool:
    return restart["lossless"] and restart["provable"]


def _possible_gains(history: History, stay: Stay, after: Stay) -> set[tuple[int, int]]:
    """The count and checksum of each run of sends that this member can have made in its view.

    A view that no application lived to hear of may lie between. As that began, the sends that were waiting and
    tied were refused, perhaps unheard, and the untied ones went on. A minority's refusals can go unheard too, since
    replies come in order, and the sends after its end went on.
    """
    number, member = stay.view[1], stay.member
    before = max((seq for n, seq in history.last_delivered[member.name].items() if n < number), default=0)
    sends = [s for s in member.sends[before:] if not s.when("refused") and s.tied in (None, number)]
    runs = [sends]
    delivered = sum(view == stay.view for view in history.delivered_in[member.name].values())
    for ended in (end for start, end in member.minorities if stay.t < start and end < NEVER):
        heard = max((at + 1 for at, s in enumerate(sends) if s.commits or s.when("stable")), default=0)
        unheard = range(max(delivered, heard), sum(s.t < ended for s in sends) + 1)
        runs += [sends[:first] + sends[last:] for first, last in combinations(unheard, 2)]
    for run in list(runs):
        for at in reversed(range(delivered, len(run) if after.view[1] > number + 1 else 0)):
            if run[at].tied is not None:
                if run[at].commits or run[at].when("stable"):
                    break
                runs.append(run[:at] + [s for s in run[at:] if s.tied is None])
    totals = (enumerate(accumulate((s.sum for s in run), initial=0)) for run in runs)
    return {(count, total % 2**32) for each in totals for count, total in each}


def resumed_views_lose_nothing(history: History, verdict: Verdict) -> None:
    """The other judges go by a view's survivors. If it has none, the state in the epoch's next view must show it all.

    That has every committed or stable send, and of each sender exactly an unbroken run, with none twice.
    """
    for epoch in history.epochs.values():
        for view, following in pairwise(sorted({stay.view for stay in epoch})):
            stays, after = history.views[view], history.views[following][0]
            if any(stay.survived for stay in stays):
                continue
            lost = (stable_by_the_end(history, view) | committed_by_the_end(history, view)) - after.counts()
            verdict.expect(not lost, "%s lacks %s", after, lost)
            verdict.figures["views with no survivor"] += 1
            for stay in stays:
                server = stay.member.process.server
                (count, total), (later, later_total) = (s.tally.get(server, (0, 0)) for s in (stay, after))
                gain = later - count, (later_total - total) % 2**32
                verdict.expect(
                    gain in _possible_gains(history, stay, after), "%s gained %s from %s", after, gain, stay
                )


def _stable_at(history: History, stay: Stay) -> Counter[str]:
    """What its state began with, and the stable sends that it delivered."""
    counts = stay.counts()
    for sender in stay.streams.keys() & history.members.keys():
        sends = history.members[sender].sends
        counts[server_of(sender)] += sum(
            sends[seq - 1].when("stable") is not None for seq in stay.seqs(sender)
        )
    return counts


def stops_lose_no_send(history: History, verdict: Verdict) -> None:
    """Where nothing may be lost, no new epoch says that it was. Any has all that was stable in a file that is left."""
    for restart in _restarts(history.timeline, history.group.name):
        began, end = restart["began"], restart["t"]
        founders = [first for first, *_ in history.epochs.values() if began < first.t < end]
        right = not _is_proved(restart) or all(first.origin == "nothing-lost" for first in founders)
        verdict.expect(right, "%s admit a loss, in %s", founders, restart)
        verdict.figures[founders[-1].origin if founders else "same epoch"] += 1
        for old, (founder, *_) in pairwise(history.epochs.values()):
            if restart["lossless"] and began < founder.t < end:
                view = last_view(old)
                owed = stable_by_the_end(history, view) | committed_by_the_end(history, view)
                lost = owed - founder.counts()
                verdict.expect(not lost, "%s lacks %s, in %s", founder, lost, restart)
        for founder in founders:
            for process in (p for p in history.processes if p.server in restart["keepers"] and p.stays):
                if began < (process.left or NEVER) < founder.t:
                    lost = _stable_at(history, process.stays[-1]) - founder.counts()
                    verdict.expect(not lost, "%s lacks %s, which %s saved", founder, lost, process.name)


def _saved_until(timeline: Timeline, group: Group, restart: dict) -> float:
    """Some file that is left has every sale that was answered before then.

    A member can lack a sale that is only committed, but one that is 0.3 s behind has been evicted.
    """
    stops = (
        f for s in restart["keepers"] for f in timeline.hits(s, restart["began"], restart["t"], ("stop",))
    )
    return max((stop["began"] for stop in stops), default=0) - 0.3 * SECOND * (group.answer_at == "committed")


def stops_lose_no_sale(requests: Requests, verdict: Verdict) -> None:
    """A group that has not halted has every sale, and where nothing may be lost it has not halted.

    One that has halted still has what was in a file that is left.
    """
    for group in requests.plan.groups:
        sales = [line for line in requests.timeline.lines["sales"] if line["group"] == group.name]
        for restart, found in zip(_restarts(requests.timeline, group.name), sales, strict=True):
            halted = any(restart["began"] < line["t"] < restart["t"] for line in requests.resumes(group.name))
            verdict.expect(not (halted and _is_proved(restart)), "it halted, in %s", restart)
            may_lose = halted and not restart["lossless"]
            kept_until = _saved_until(requests.timeline, group, restart) if may_lose else NEVER
            lost = [seat for seat, t in found["lost"].items() if t < kept_until]
            verdict.expect(not lost, "%s sales are lost, from %s on, in %s", len(lost), lost[:1], restart)
            verdict.figures["sales read back"] += found["sold"] - len(found["lost"])
            verdict.figures["halts"] += halted


GROUP_JUDGES = [resumed_views_lose_nothing, stops_lose_no_send]
CACHE_JUDGES = [stops_lose_no_sale]
