"""What is delivered, where and in what order, and what its sender is told."""

from bisect import bisect_left
from collections import defaultdict

from ..record import NEVER, SECOND
from .history import History, Member, Send, server_of
from .verdict import Verdict

LAG = SECOND  # how long an application that no fault holds may take to read an event
HELD_UP = 3 * SECOND  # half as long as a group is kept stuck
ANSWERS = {("stable",), ("refused",), *(("in_doubt", then) for then in ("stable", "refused"))}


def same_messages(history: History, verdict: Verdict):
    for stays in history.views.values():
        survivors = [stay for stay in stays if stay.survived]
        for stay in survivors[1:]:
            senders = {*stay.streams, *survivors[0].streams}
            differ = [name for name in senders if stay.seqs(name) != survivors[0].seqs(name)]
            verdict.expect(not differ, "%s and %s differ on %s", survivors[0], stay, differ)


def in_order_once(history: History, verdict: Verdict):
    """Each delivery is of a message that was sent, intact, in its one view, and next in its sender's order."""
    earliest = defaultdict(dict)
    for stay in history.stays:
        for sender, stream in stay.streams.items():
            first = earliest[stay.view].get(sender, NEVER)
            earliest[stay.view][sender] = min(first, *stream.seqs)
    for member in history.members.values():
        last = {}
        for stay in member.stays:
            for sender, stream in stay.streams.items():
                sends = history.members[sender].sends if sender in history.members else []
                views = history.delivered_in[sender]
                from_the_start = (
                    sender in history.members and history.members[sender].stays[0].view == stay.view
                )
                before = last.get(sender, 0 if from_the_start else earliest[stay.view][sender] - 1)
                for seq, checksum in zip(stream.seqs, stream.sums):
                    sent = sender in stay.members and seq <= len(sends) and sends[seq - 1].sum == checksum
                    follows = (
                        seq == before + 1
                        or seq > before
                        and all(
                            gap not in views and _may_be_refused(sends[gap - 1])
                            for gap in range(before + 1, seq)
                        )
                    )
                    right = sent and follows and views[seq] == stay.view
                    verdict.expect(right, "%s delivered %s#%s after #%s", stay, sender, seq, before)
                    before = seq
                last[sender] = before


def _may_be_refused(send: Send) -> bool:
    return not send.commits and all(ev in ("refused", "lost") for ev, _, _ in send.outcomes[-1:])


def stable_means_saved(history: History, verdict: Verdict):
    acknowledged = {}  # by the last of the survivors to do so
    for stays in history.views.values():
        survivors = [stay for stay in stays if stay.survived]
        for sender in {sender for stay in stays for sender in stay.streams}:
            each = [
                dict(zip(s.seqs(sender), s.streams[sender].times if s.seqs(sender) else ()))
                for s in survivors
            ]
            for seq in {seq for stay in stays for seq in stay.seqs(sender)}:
                acknowledged[sender, seq] = max((times.get(seq, NEVER) for times in each), default=0)
    for member, seq, send, view in history.sends():
        if (t := send.when("stable")) is not None:
            saved = acknowledged.get((member.name, seq), NEVER)
            verdict.expect(
                saved <= t, "%s#%s of %s: stable at t=%s, saved at t=%s", member, seq, view, t, saved
            )


def safe_delivery(history: History, verdict: Verdict):
    for stays in history.views.values():
        survivor = next((stay for stay in stays if stay.survived), None)
        for stay in (stay for stay in stays if survivor and not stay.survived):
            extra = [name for name in stay.streams if set(stay.seqs(name)).difference(survivor.seqs(name))]
            if history.timeline.safe_between(
                history.group, stays[0].t, survivor.next.t if survivor.next else NEVER
            ):
                verdict.expect(not extra, "%s delivered more from %s than %s", stay, extra, survivor)
            else:  # shows whether the faults were sharp enough for this judge to matter
                verdict.figures["doomed members that saw more, where that is allowed"] += bool(extra)


def every_send_answered(history: History, verdict: Verdict):
    for member, seq, send, _ in history.sends():
        story = tuple(ev for ev, _, _ in send.outcomes)
        stayed = member.stays[-1].survived or send.outcomes and member.stays[-1].t > send.outcomes[-1][1]
        gave_up = story in (("in_doubt",), ("in_doubt", "doubt_final")) and not member.stays[-1].survived
        gave_up &= story == ("in_doubt",) or not stayed
        owed = story == ("in_doubt",) and send.outcomes[0][2] == "pending" and member.process.ended
        gave_up &= not owed
        died = story in ((), ("lost",)) and member.process.last < history.timeline.end
        died &= story == ("lost",) or not member.process.ended
        verdict.expect(story in ANSWERS or gave_up or died, "%s#%s was told %s", member, seq, send.outcomes)
        verdict.figures[" then ".join(story) or "sender killed"] += 1


def refusals(history: History, verdict: Verdict):
    """A refused send is delivered nowhere, and neither a flush nor a full window is a reason for one."""
    for member, seq, send, view in history.sends():
        for _, t, reason in (outcome for outcome in send.outcomes if outcome[0] == "refused"):
            right = view is None and _had_cause(history, member, send, t, reason)
            right = right and not _belied(history.last_delivered[member.name], member, seq, t, reason)
            verdict.expect(
                right, "%s#%s, refused (%s) at t=%s, delivered in %s", member, seq, reason, t, view
            )
            verdict.figures[reason] += 1


def _had_cause(history: History, member: Member, send: Send, t: int, reason: str) -> bool:
    last = member.stays[-1]
    if reason == "view-ended":
        return send.tied is not None and not (send.tied == last.view[1] and last.survived)
    if last.t < t and not last.survived:
        return True  # it was on its way out
    return reason == "minority" and (_lost_its_majority(member, send, t) or died_untold(history, member, t))


def died_untold(history: History, member: Member, t: int) -> bool:
    """Whether the driver had killed its majority, and killed its server before it could hand over `minority`.

    Replies and events may come on two connections, so its client can still read the one view that was on its way.
    """
    *before, last = member.stays

    def killed(name: str, by: float) -> bool:
        since = history.members[name].process.first if name in history.members else t - LAG
        faults = history.timeline.hits(server_of(name), since, by, ("kill", "vanish"))
        return any(fault["t"] > since for fault in faults)

    left = [name for name in last.members if name == member.name or not killed(name, t)]
    on_its_way = all(stay.t < t for stay in before) and last.t < t + LAG and not last.survived
    return on_its_way and killed(member.name, t + LAG) and 2 * len(left) <= len(last.members)


def _lost_its_majority(member: Member, send: Send, t: int) -> bool:
    next_view = next((stay.t for stay in member.stays if stay.t > t + LAG), NEVER)
    return any(end >= send.t and start <= next_view for start, end in member.minorities)


def _belied(last_delivered: dict[int, int], member: Member, seq: int, t: int, reason: str) -> bool:
    """Whether a later send was delivered where the reason for this refusal says that none can be."""
    send = member.sends[seq - 1]
    if reason == "view-ended":
        return last_delivered.get(send.tied, 0) > seq
    went_on = max(last_delivered.values(), default=0) > seq
    return went_on and not (reason == "minority" and _lost_its_majority(member, send, t))


def doubts(history: History, verdict: Verdict):
    """A send is in doubt only if its sender lost the majority, or its place."""
    for member, seq, send, _ in history.sends():
        if (t := send.when("in_doubt")) is not None:
            last = member.stays[-1]
            out = not last.survived and last.t < t + LAG and send.when("stable") is None
            right = out or _lost_its_majority(member, send, t)
            verdict.expect(right, "%s#%s was in doubt at t=%s, with a majority", member, seq, t)


def flushes_only_delay(history: History, verdict: Verdict):
    """While a lone fault holds a minority, the other members' sends all end stable, unless they were tied.

    `refusals` and `doubts` take a member's word that it is in a minority. This does not.
    """
    for fault, end in history.timeline.lone_faults(history.group):
        others = [m for m in history.members.values() if server_of(m.name) not in fault["servers"]]
        if any(fault["began"] <= member.excluded < end for member in others):
            verdict.figures["left out for another eviction"] += 1
            continue
        for member in others:
            first, last = (bisect_left(member.sends, t, key=lambda s: s.t) for t in (fault["began"], end))
            for seq, send in enumerate(member.sends[first:last], first + 1):
                told = [(ev, why) for ev, t, why in send.outcomes if t < end]
                right = all(ev == "stable" or why == "view-ended" for ev, why in told)
                verdict.expect(right, "%s#%s was told %s, during %s", member, seq, send.outcomes, fault)


def groups_apart(history: History, verdict: Verdict):
    """While another group on the same servers is stuck and full, this one's sends are answered promptly."""
    for fault in history.timeline.faults:
        if not fault.get("stuck"):
            continue
        if set(fault["servers"]).isdisjoint(history.timeline.wanted(history.group, fault["t"]).roster):
            continue
        start, end, stable = fault["t"] + LAG, fault["until"], 0
        for member in history.members.values():
            first, last = (bisect_left(member.sends, t, key=lambda s: s.t) for t in (fault["t"], end))
            for seq, send in enumerate(member.sends[first:last], first + 1):
                stable += start < (send.when("stable") or NEVER) < end
                if fault["only"] != history.group.name:
                    wait = min([end, *(t for _, t, _ in send.outcomes)]) - send.t
                    verdict.expect(wait < HELD_UP, "%s#%s waited %s us, during %s", member, seq, wait, fault)
                    verdict.figures["most ms to an answer"] = max(
                        verdict.figures["most ms to an answer"], int(wait // 1000)
                    )
        if fault["only"] == history.group.name:
            verdict.figures["times that a group was stuck"] += not stable
        else:
            verdict.expect(stable, "nothing became stable during %s", fault)


def minority_refuses(history: History, verdict: Verdict):
    for member in history.members.values():
        for start, end in member.minorities:
            held = history.timeline.hits(member.name.partition("/")[0], start, end, ("slow", "pause"))
            for seq, send in enumerate(member.sends if not held or end == NEVER else (), 1):
                if start <= send.t <= min(end, member.process.last) - LAG:
                    verdict.expect(send.when("refused"), "%s#%s, in a minority: %s", member, seq, send)


def tied_sends(history: History, verdict: Verdict):
    for member, seq, send, view in history.sends():
        if send.tied is not None:
            right = view is None or view[1] == send.tied
            verdict.expect(right, "%s#%s, tied to %s, was delivered in %s", member, seq, send.tied, view)


JUDGES = [
    same_messages,
    in_order_once,
    stable_means_saved,
    safe_delivery,
    every_send_answered,
    refusals,
    doubts,
    flushes_only_delay,
    groups_apart,
    minority_refuses,
    tied_sends,
]
