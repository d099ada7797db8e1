#!/usr/bin/env python3
"""docs/cache.md: CLUSTERDOWN comes "within about two seconds" if a server reaches none of the group.

A server that has lately found others slow to answer gives them longer, and silence does not undo that. Here the round
trips of an outsider grow, and then the whole group stops. With 280 and 450 ms, as with no slow spell, the error must be in time."""
from caches import *


def error_takes(round_trip, keys=30, spell=3):
    delay = {}
    fleet = Fleet(delay=delay, names="abcx", outsiders="x")
    buyer, reads = fleet.client("x"), [("GET", str(seat)) for seat in range(keys)]
    until("the outsider to serve", lambda: buyer.pipeline(reads) == [None] * len(reads))
    delay.update({way: round_trip / 2 for it in "abc" for way in [(it, "x"), ("x", it)]})
    end = time.time() + spell
    while time.time() < end:
        buyer.pipeline(reads)
    for it in "abc":
        fleet.pause(it)
    began, reply = time.time(), buyer("GET", "0")
    while reply.startswith("BUSY") and round_trip > 0.4 and time.time() < began + 30:
        reply = buyer("GET", "0")
    took = time.time() - began
    fleet.kill("abcx")
    assert reply.startswith("CLUSTERDOWN"), reply
    return took


control, slow, slower = error_takes(0), error_takes(0.28), error_takes(0.45)
assert control < 3, f"the control took {control:.1f} s"
one_owner = error_takes(0.45, keys=1, spell=6)
print(f"CLUSTERDOWN came after {one_owner:.1f} s with one owner in use, {slower:.1f} s at 450 ms, {slow:.1f} s at 280 ms, and {control:.1f} s with no slow spell")
sys.exit(int(max(slow, slower, one_owner) > 3))
