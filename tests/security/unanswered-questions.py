#!/usr/bin/env python3
"""A server that is in no group does not make a cache server take memory without limit.

x asks a to pass large questions on to x itself, reads them, answers pings, and never replies. CONTROL=1 has x reply to each.
"""
from testbed import *

LIMIT_MIB, SECONDS = 768, 9


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc"})
    fleet.start_and_init()
    fleet.stop("x")
    peer, before = Peer("x", "a").admitted(), fleet.resident_mib("a")
    question = pass_on("x", cbor(variant(LOCATE_KEY, bytes(250_000))))
    began, most, sent = time.time(), before, 0
    try:
        while time.time() - began < SECONDS and most - before < LIMIT_MIB:
            peer.send(peer.question(question))
            sent += len(question)
            # Either the question comes back, or the request is answered or declined.
            direct = peer.wait_for(number(DIRECT))
            while CONTROL and direct.number() == 1:
                peer.send(number(DIRECT, 4, direct.numbers(2)[1]) + bytes(13))
                direct = peer.wait_for(number(DIRECT))
            most = max(most, fleet.resident_mib("a"))
    except OSError as error:
        print(f"x was cut off: {error!r}")
    assert sent > len(question), "not even the first question was taken"
    return most - before >= LIMIT_MIB, f"x sent {sent >> 20} MiB in {time.time() - began:.1f} s, and a went from {before} MiB to {most} MiB"


run(case)
