#!/usr/bin/env python3
"""Answers to lookups that name thousands of made-up servers neither stall a cache server nor fill its memory.

A client asks a for a key of the group that runs on x, and x refers a to as many servers as an answer holds, each time to
new ones. CONTROL=1 names none.
"""
import contextlib, itertools
from testbed import *

NAMES, SECONDS, LONGEST_HARMLESS_S, LIMIT_MIB = 0 if CONTROL else 31_500, 8, 0.5, 64


def keep_misleading(lookups):
    names = itertools.count()
    while True:
        with contextlib.suppress(OSError):
            mislead(Peer("x", "a", timeout=100), names, lookups)


def mislead(peer, names, lookups):
    def lead(_):
        servers = [(f"{next(names) % 16**5:x}", "") for _ in range(NAMES)]
        return variant(LEAD, fields("other", variant(0), servers))

    while True:
        lookups += [time.time()] * (peer.answer_next(lead) == LOCATE_KEY)


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc", "other": "x"})
    fleet.apps = {"seats": '{ prefix = "seat:" }', "other": '{ prefix = "other:" }'}
    fleet.write()
    fleet.start_and_init()
    fleet.stop("x")
    buyer, watcher, before = fleet.client("a"), fleet.client("a", timeout=90), fleet.resident_mib("a")
    lookups, longest, most, end = [], 0, before, time.time() + SECONDS
    idle = fleet.processor_seconds("a")
    threading.Thread(target=keep_misleading, args=(lookups,), daemon=True).start()
    while (began := time.time()) < end:
        buyer.send("GET", "other:1")
        watcher("PING")
        longest, most = max(longest, time.time() - began), max(most, fleet.resident_mib("a"))
        sleep(0.05)
    assert lookups, "a never asked x where the group is"
    busy = fleet.processor_seconds("a") - idle
    saw = f"after {len(lookups)} answers, a had been busy for {busy:.1f} s of {SECONDS}, its longest wait for PING was {longest:.2f} s, and it went from {before} MiB to {most} MiB"
    return longest > LONGEST_HARMLESS_S or busy > SECONDS / 10 or most - before > LIMIT_MIB, saw


run(case)
