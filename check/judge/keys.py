"""Whether each key of the cache behaved as one copy would.

Every value is written once, so each kind of key has a direct test and nothing needs a search.
"""

from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise

from ..record import NEVER
from .requests import Request, Requests
from .verdict import Verdict

ROUNDING = 2000  # microseconds


def seen_by(request: Request):
    """The value that the key had as this answered request took effect, or `...` for "some value"."""
    if request.command[0] == "GET":
        return request.reply
    if "GET" in request.command:
        return request.reply or request.value
    return request.value if request.reply == "OK" else ...


def no_seat_sold_twice(requests: Requests, verdict: Verdict):
    for key, answered, unsure in requests.by_key("seat"):
        taken = [request for request in answered if seen_by(request) is not None]
        if not taken:
            continue
        owners = {seen_by(request) for request in taken} - {...}
        sold_by = min(request.end for request in taken)
        claims = unsure + [request for request in taken if request.value and seen_by(request) == request.value]
        claimed = any(claim.began <= sold_by and owners <= {claim.value} for claim in claims)
        verdict.expect(claimed, "%s went to %s, of the claims %s", key, owners, claims)
        stale = [request for request in answered if seen_by(request) is None and request.began > sold_by]
        verdict.expect(not stale, "%s was sold by t=%s, and then free: %s", key, sold_by, stale[:1])
        verdict.figures["seats"] += 1
        verdict.figures["losing claims"] += sum(r.value not in (None, seen_by(r)) for r in taken)


def counted_exactly_once(requests: Requests, verdict: Verdict):
    for key, answered, unsure in requests.by_key("count"):
        counted = [request for request in answered if request.command[0] == "INCR"]
        results = {request.reply for request in counted}
        highest = max((int(request.reply or 0) for request in answered), default=0)
        right = len(results) == len(counted) and highest <= len(counted) + len(unsure)
        verdict.expect(right, "%s reached %s by %s and maybe %s", key, highest, len(counted), len(unsure))
        begun = sorted(request.began for request in counted + unsure)
        ended, floor = sorted(answered, key=lambda request: -request.end), 0
        for request in sorted(answered, key=lambda request: request.began):
            while ended[-1].end < request.began:
                floor = max(floor, int(ended.pop().reply or 0))
            least = floor + (request.command[0] == "INCR")
            right = least <= int(request.reply or 0) <= bisect_right(begun, request.end)
            verdict.expect(right, "%s, when it was already %s", request, floor)


def reads_the_latest(requests: Requests, verdict: Verdict):
    _registers(requests, "cell", verdict)


def cold_keys_stay_written(requests: Requests, verdict: Verdict):
    """The same, of keys that are overwritten once and then only read, in later views."""
    _registers(requests, "cold", verdict)


def _registers(requests: Requests, kind: str, verdict: Verdict):
    """Gibbons and Korach's test for a register whose writes are all different."""
    for key, answered, unsure in requests.by_key(kind):
        writes = {request.value: request for request in answered + unsure if request.value}
        # A value was there by the first end, and still there at the last beginning, of its requests.
        spans = {None: [-NEVER, -NEVER]} | {value: [w.end, w.began] for value, w in writes.items()}
        for read in (request for request in answered if not request.value):
            written = read.reply is None or read.reply in writes and writes[read.reply].began <= read.end
            verdict.expect(written, "%s, which nobody had written", read)
            if written:
                first_end, last_begin = spans[read.reply]
                spans[read.reply] = [min(first_end, read.end), max(last_begin, read.began)]
        lasting = sorted((span, str(value)) for value, span in spans.items() if span[0] < span[1])
        for earlier, later in pairwise(lasting):
            verdict.expect(earlier[0][1] <= later[0][0], "%s held both %s and %s", key, earlier, later)
        for value, (end, begin) in spans.items():
            if end >= begin and (index := bisect_right(lasting, begin, key=lambda item: item[0][0])):
                (start, stop), other = lasting[index - 1]
                verdict.expect(
                    not (start < begin and end < stop), "%s: %s was lost under %s", key, value, other
                )


def expired_stays_gone(requests: Requests, verdict: Verdict):
    for key, answered, _ in requests.by_key("hold"):
        by_value = defaultdict(list)
        for request in answered:
            by_value[seen_by(request)].append(request)
        by_value.pop(..., None)
        for value in by_value.keys() - {None}:
            there = min(request.end for request in by_value[value])
            others = (request for other in by_value.keys() - {value} for request in by_value[other])
            gone = min((request.end for request in others if request.began > there), default=NEVER)
            back = [request for request in by_value[value] if request.began > gone]
            verdict.expect(not back, "%s: %s was gone by t=%s, and then %s", key, value, gone, back[:1])


def expires_on_time(requests: Requests, verdict: Verdict):
    """All servers share a wall clock here. By it a hold lasts as long as was asked, give or take its rounding."""
    timeline = requests.timeline
    for key, answered, unsure in requests.by_key("hold"):
        writes = {request.value: request for request in answered + unsure if request.value}
        for value in {seen_by(request) for request in answered} - {None, ...}:
            seen = [request for request in answered if seen_by(request) == value]
            there = min(request.end for request in seen)
            made = writes[value].began if value in writes else NEVER
            life = int(writes[value].command[-1]) * 1000 if value in writes else 0
            over = timeline.latest_expiry(made, there, life + ROUNDING)
            late = [request for request in seen if request.began > over]
            verdict.expect(not late, "%s: %s was there at t=%s, and still: %s", key, value, there, late[:1])
            due = timeline.soonest_expiry(made, life - ROUNDING)
            early = [r for r in answered if seen_by(r) not in (value, ...) and there < r.began and r.end < due]
            verdict.expect(not early, "%s: %s was due at t=%s, and gone: %s", key, value, due, early[:1])


def pipelines_in_order(requests: Requests, verdict: Verdict):
    """One connection's commands on one counter take effect in the order in which they were written."""
    for _, answered, _ in requests.by_key("count"):
        latest = {}
        for request in (request for request in answered if request.connection):
            if (before := latest.get(request.connection)) and request.began < before.end:
                least = int(before.reply or 0) + (request.command[0] == "INCR")
                verdict.expect(int(request.reply or 0) >= least, "%s overtook %s", request, before)
            latest[request.connection] = request


def busy_had_no_effect(requests: Requests, verdict: Verdict):
    """Nobody ever sees a value that was answered `BUSY`. `counted_exactly_once` does the same for increments."""
    seen = {request.reply for request in requests.all}
    for request in (request for request in requests.all if request.error == "BUSY"):
        if request.value:
            verdict.expect(request.value not in seen, "%s, and yet it was read", request)
        verdict.figures[request.command[0]] += 1


JUDGES = [
    no_seat_sold_twice,
    counted_exactly_once,
    reads_the_latest,
    cold_keys_stay_written,
    expired_stays_gone,
    expires_on_time,
    pipelines_in_order,
    busy_had_no_effect,
]
