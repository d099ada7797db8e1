#!/usr/bin/env python3
"""A member's message that the cache cannot read ends no cache server.

c is run as a sidecar in place of a cache, and its client sends two bytes. CONTROL=1 sends a message that the cache can read.
"""
from testbed import *


def case():
    fleet = Fleet(CACHE, "abc", {"seats": "abc"})
    fleet.start_and_init()
    assert fleet.ask("a", "SET", "seat:1", "ann", "NX") == "OK"
    member, _ = replace_with_sidecar(fleet, "c", "seats")
    assert member("SUBMIT", "seats", b"\x82\1\x82\3\x80\2\xa2\0\0\1\0" if CONTROL else b"\3\x7f") == 1
    for _ in range(20):
        member("NEXT", "seats", "TIMEOUT", 100)
    dead = [name for name in "ab" if not fleet.is_up(name)]
    if dead:
        print(*fleet.log(dead[0]).splitlines()[-5:], sep="\n")
    assert dead or CONTROL or all("a member is faulty" in fleet.log(name) for name in "ab"), "it was not delivered"
    return dead, f"of the cache servers a and b, these exited: {', '.join(dead) or 'none'}"


run(case)
