"""What it means for a send to be committed, and that no one slow member delays that."""

from bisect import bisect_left
from collections import Counter
from itertools import pairwise

from ..record import NEVER
from .history import History, Member, Process, Send, Stay, last_view, server_of
from .messages import HELD_UP
from .verdict import Verdict
from .views import newest


def committed_comes_first(history: History, verdict: Verdict):
    """A sender that asked hears it once: before `stable`, never with `refused`, and not after the last outcome."""
    for member, seq, send, _ in history.sends():
        if send.commits:
            (_, after), *again = send.commits
            still_open = all(why == "pending" for _, _, why in send.outcomes[:after])
            right = send.commit and not again and still_open and send.when("refused") is None
            verdict.expect(right, "%s#%s: %s", member, seq, send)
            verdict.figures["and in doubt"] += send.when("in_doubt") is not None
        elif send.commit:
            verdict.expect(send.when("stable") is None, "%s#%s was stable, and never committed", member, seq)


def _has(stay: Stay, sender: str, seq: int) -> bool:
    seqs = stay.seqs(sender)
    index = bisect_left(seqs, seq)
    return index < len(seqs) and seqs[index] == seq


def _possible_views(history: History, member: Member, send: Send) -> list[tuple[str, int]]:
    """Its sender's view at the time, and any later one that lists it, even if it never read that."""
    epoch, number = next(stay for stay in reversed(member.stays) if stay.t <= send.t).view
    views = []
    while (stays := history.views.get((epoch, number))) and member.name in stays[0].members:
        views.append((epoch, number))
        number += 1
    return views


def committed_is_delivered(history: History, verdict: Verdict):
    """Every survivor of its view delivers it there, whatever becomes of its sender."""
    survivors = {view: [stay for stay in stays if stay.survived] for view, stays in history.views.items()}
    for member, seq, send, view in history.sends():
        if not send.commits:
            continue
        if not all(survivors[each] for each in ([view] if view else _possible_views(history, member, send))):
            verdict.figures["in a view with no survivor"] += 1
            continue
        right = view and all(_has(stay, member.name, seq) for stay in survivors[view])
        verdict.expect(right, "%s#%s was committed, and a survivor of %s lacks it", member, seq, view)
        verdict.figures["never stable at the sender"] += send.when("stable") is None


def committed_by_the_end(history: History, view: tuple[str, int]) -> Counter:
    last, owed = history.views[view][0], Counter()
    for name in (name for name in last.members if name in history.members):
        sends, views = history.members[name].sends, history.delivered_in[name]
        latest = max((seq for seq, send in enumerate(sends, 1) if send.commits), default=0)
        for seq, send in enumerate(sends[:latest], 1):  # each sender's order brings in those before it
            owed[server_of(name)] += views[seq] == last.view if seq in views else bool(send.commits)
    return last.counts() + owed


def committed_is_not_lost(history: History, verdict: Verdict):
    """An epoch that says `nothing-lost` begins with every committed send of the one before."""
    for old, (founder, *_) in pairwise(history.epochs.values()):
        if founder.origin != "nothing-lost":
            continue
        process = founder.member.process
        since = max([0, *(stay.t for stay in process.stays if stay.t < founder.t)])
        if not any(since < reset < founder.t for reset in process.resets):
            verdict.figures["replays to founders"] += sum(since < t < founder.t for t, *_ in process.replays)
        lost = committed_by_the_end(history, last_view(old)) - founder.counts()
        verdict.expect(not lost, "%s says that nothing is lost, and lacks %s", founder, lost)


def _last_applied(process: Process, t: int, sender: str) -> int | None:
    """The last of a sender's messages that this process delivered before then, unless it has been reset since."""
    reset = max((reset for reset in process.resets if reset <= t), default=0)
    stays = (stay for stay in reversed(process.stays) if reset <= stay.t < t)
    return next((stay.seqs(sender)[-1] for stay in stays if stay.seqs(sender)), None)


def replays(history: History, verdict: Verdict):
    """Each is an intact send that was never refused, and is the next of its sender's that the member lacks."""
    for process in history.processes:
        breaks, applied = sorted([*process.resets, *(stay.t for stay in process.stays)]), {}
        for t, sender, seq, checksum in process.replays:
            sends = history.members[sender].sends if sender in history.members else []
            run = bisect_left(breaks, t), sender
            before = applied[run] if run in applied else _last_applied(process, t, sender)
            applied[run] = seq
            sent = seq <= len(sends) and sends[seq - 1].sum == checksum and not sends[seq - 1].when("refused")
            skipped = range(seq if before is None else before + 1, seq)
            right = sent and seq > (before or 0)
            right = right and not any(
                n in history.delivered_in[sender] or sends[n - 1].commits for n in skipped
            )
            verdict.expect(
                right, "%s replayed %s#%s after #%s, at t=%s", process.name, sender, seq, before, t
            )


def nobody_waits_for_a_straggler(history: History, verdict: Verdict):
    """While a patient group waits for one member, the others commit, deliver and pass barriers without it.

    Whatever waited for the straggler would wait until the fault is undone. So this asks only that whatever
    began 3 s before then was finished by then.
    """
    for fault in (fault for fault in history.timeline.faults if fault.get("straggler")):
        start, end = fault["t"], fault["until"]
        view = newest(history, start)
        others = [s for s in history.views[view.view] if s.member.process.server not in fault["servers"]]
        if not any(server_of(name) in fault["servers"] for name in view.members):
            continue
        verdict.expect(newest(history, end).view == view.view, "%s ended during %s", view, fault)
        for stay in others:
            sender = stay.member
            for seq, send in sender.sends_between(start, end - HELD_UP):
                if send.tied in (None, view.view[1]):
                    late = [other for other in others if _delivered_at(other, sender.name, seq) > end]
                    right = send.commits and send.commits[0][0] < end and not late
                    verdict.expect(right, "%s#%s, %s, late at %s, in %s", sender, seq, send, late, fault)
                    verdict.figures["sends"] += 1
        names = {stay.member.name for stay in others}
        for barrier in (b for b in history.barriers if start <= b["began"] < end - HELD_UP):
            if barrier["me"] in names and (barrier["epoch"], barrier["view"]) == view.view:
                verdict.expect(barrier["passed"] and barrier["t"] < end, "%s, during %s", barrier, fault)
                verdict.figures["barriers"] += 1
        verdict.figures[fault["kind"]] += 1


def _delivered_at(stay: Stay, sender: str, seq: int) -> float:
    return (
        stay.streams[sender].times[bisect_left(stay.seqs(sender), seq)] if _has(stay, sender, seq) else NEVER
    )


JUDGES = [
    committed_comes_first,
    committed_is_delivered,
    committed_is_not_lost,
    replays,
    nobody_waits_for_a_straggler,
]
