"""A listener gets every change, or is soon told that it may not have."""

from collections import Counter, defaultdict

from ..record import NEVER
from .keys import seen_by
from .listeners import NOTICE, Listeners
from .requests import UNSURE, Request
from .verdict import Verdict


def _topic(request: Request) -> str | None:
    if request.command[0] in ("PUBLISH", "SPUBLISH"):
        return request.command[1]
    return f"{request.group}:event" if ":event:" in request.command[1] else None


def _messages(listeners: Listeners) -> dict[tuple[str | None, str], Request]:
    return {(_topic(r), r.command[2]): r for r in listeners.requests.all if _topic(r)}


def _expect_notice(verdict: Verdict, wait: float, listener: object, change: object) -> None:
    verdict.expect(wait <= NOTICE, "%s was told nothing for %d us after %s", listener, wait, change)
    verdict.figures["most ms untold"] = max(verdict.figures["most ms untold"], int(wait // 1000))


def subscribers_miss_nothing(listeners: Listeners, verdict: Verdict) -> None:
    """Each hears every message that was confirmed, or is disconnected. It never hears past one of its group."""
    messages, requests = _messages(listeners), listeners.requests
    lasting, home = {group.name for group in requests.plan.groups}, requests.home
    for it in listeners.subscriptions.values():
        heard = {(line["topic"], line["name"]): line["t"] for line in it.heard}
        newest: dict[str, int] = defaultdict(int)
        for request in (messages[message] for message in heard if message in messages):
            newest[home(request)] = max(newest[home(request)], request.began)
        for request in requests.begun(it.since, it.closed):
            if request.error or (topic := _topic(request)) not in it.topics:
                continue
            t = heard.get((topic, request.command[2]), NEVER)
            if t == NEVER and request.group in lasting and request.end < newest[home(request)]:
                verdict.expect(False, "%s missed %s, and heard a later one", it, request)
            else:
                wait = listeners.wait(it.connection, request.end, min(t, it.closed))
                _expect_notice(verdict, wait, it, request)
        verdict.figures[f"heard by {it.way}"] += len(heard)
        verdict.figures["disconnections"] += it.closed != NEVER


def heard_once_in_order(listeners: Listeners, verdict: Verdict) -> None:
    """Nobody hears a message that was refused, or one twice, or a group's messages out of order."""
    messages, lasting = _messages(listeners), {group.name for group in listeners.requests.plan.groups}
    home = listeners.requests.home
    for it in listeners.subscriptions.values():
        times: Counter[str] = Counter()
        newest: dict[str, int] = defaultdict(int)
        for line in it.heard:
            request = messages.get((line["topic"], line["name"]))
            if not request or request.error not in (None, *UNSURE):
                verdict.expect(False, "%s, which was not published: %s", line, request)
                continue
            times[line["name"]] += 1
            is_late = request.group in lasting and not request.error and request.end < newest[home(request)]
            verdict.expect(
                times[line["name"]] == 1 and not is_late, "%s, again or too late: %s", line, request
            )
            newest[home(request)] = max(newest[home(request)], request.began)


def sold_seats_are_invalidated(listeners: Listeners, verdict: Verdict) -> None:
    """No tracking client goes on believing that a seat is free."""
    sales = {
        key: min((r for r in answered if seen_by(r) is not None), key=lambda r: r.end, default=None)
        for key, answered, _ in listeners.requests.by_key("seat")
    }
    for copy in listeners.copies:
        if not (sale := sales.get(copy.key)):
            continue
        if copy.asked < sale.end:
            wait = listeners.wait(copy.connection, max(sale.end, copy.since), copy.dropped)
            _expect_notice(verdict, wait, copy, sale)
            verdict.figures[f"named to {copy.way}"] += copy.by_name
        else:
            resumes = listeners.requests.resumes(sale.group)
            was_lost = any(sale.end < line["t"] and line["began"] < copy.since for line in resumes)
            verdict.expect(was_lost, "%s was read after %s", copy, sale)


JUDGES = [subscribers_miss_nothing, heard_once_in_order, sold_seats_are_invalidated]
