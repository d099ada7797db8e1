"""In 5 s, a slow link holds nobody up. Whether it may cost an end its place is for `paths_evict_nobody`."""

from ..record import NEVER, SECOND
from .history import History, Send, server_of
from .paths import LEFT_OUT
from .timeline import DEADLINE
from .verdict import Verdict
from .views import newest


def _is_late(send: Send, fault: dict) -> bool:
    return (send.when("stable") or NEVER) - send.t >= fault["delay"] * SECOND


def _are_few(late: list[Send], sends: list[Send]) -> bool:
    return len(sends) - len(late) > 0.9 * len(sends)  # clients have hiccups of their own


def _met_starvation(history: History, send: Send, fault: dict) -> bool:
    """Whether the kernel kept the fleet from running in the time that this send had."""
    watches = (watch for watch in history.timeline.lines["watch"] if watch["id"] == fault["id"])
    spells = (spell for watch in watches for spell in watch.get("starved", ()))
    due = send.t + fault["delay"] * SECOND
    return send.when("stable") is not None and any(since < due and send.t < until for since, until in spells)


def _was_relayed(history: History, near: str, far: str, start: float, end: float) -> bool:
    """By that server's log, from before `start` until `end`."""
    lines = [it for it in history.timeline.lines["path"] if it["server"] == near and it["to"] in (far, None)]
    last_before = [line for line in lines if line["t"] <= start][-1:]
    meanwhile = [line for line in lines if start < line["t"] < end]
    return bool(last_before) and all(line["relayed"] for line in last_before + meanwhile)


def _is_out_of_use(history: History, fault: dict, since: float) -> bool:
    """Whether both ends of each slow link had left it by then, and kept off it until it was mended."""
    links = [(near, far) for near in fault["servers"] for far in fault["far"]]
    links += [(far, near) for near, far in links]
    return all(_was_relayed(history, *link, since, fault["until"]) for link in links)


def slow_links(history: History, verdict: Verdict):
    """A starved machine is slow on any path. It explains a late send only once the slow one is out of use."""
    for fault in history.timeline.faults:
        if not fault.get("broken") or len(history.group.roster) < 3:  # of two, neither has a quick majority
            continue
        before, due = newest(history, fault["t"]), fault["t"] + DEADLINE
        ends = {name for name in before.members if server_of(name) in (*fault["servers"], *fault["far"])}
        if len(ends) <= len(fault["far"]):
            continue
        dropped = not ends <= set(newest(history, due).members)
        sends = [
            send
            for name in before.members
            for send in (history.members[name].sends if name in history.members else ())
            if due - SECOND < send.t <= due and send.tied is None
        ]
        late = [send for send in sends if _is_late(send, fault)]
        held = dropped or _are_few(late, sends)
        unexplained = [send for send in late if not _met_starvation(history, send, fault)]
        if not held and _are_few(unexplained, sends) and _is_out_of_use(history, fault, due - SECOND):
            verdict.figures[LEFT_OUT] += 1
            continue
        verdict.expect(held, "%s was still held up 5 s after %s", before, fault)
        verdict.figures["an end was dropped" if dropped else "both ends stayed"] += 1


JUDGES = [slow_links]
