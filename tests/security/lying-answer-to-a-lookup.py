#!/usr/bin/env python3
"""A false answer about another group does not end a cache server.

A client asks a for a key of the group that runs on x, so a asks x where that group is. x answers with a view whose share
has `before` = 2^64 - 1. CONTROL=1 answers with `before` = 0.
"""
from testbed import *


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc", "other": "x"})
    fleet.apps = {"seats": '{ prefix = "seat:" }', "other": '{ prefix = "other:" }'}
    fleet.write()
    fleet.start_and_init()
    fleet.stop("x")

    peer = Peer("x", "a")
    view = peer.view_of("seats")
    view[CONFIGURATION][APP] = b'[share]\nprefix = "other:"\nexcept = []\nbefore = %d\nafter = 0\n' % (0 if CONTROL else 2**64 - 1)
    client = fleet.client("a")
    client.send("GET", "other:1")
    peer.answer_next(lambda _: variant(LEAD, fields("other", variant(PRIMARY, [view, 0, [0], 0]), [])))
    # That a asked shows that x is admitted.
    sleep(2)
    panics = [line.strip() for line in fleet.log("a").splitlines() if "panicked" in line]
    return panics or not fleet.is_up("a"), f"a {'is running' if fleet.is_up('a') else 'has exited'}, and logged {panics[:1] or 'no panic'}"


run(case)
