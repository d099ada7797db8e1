#!/usr/bin/env python3
"""A member that is cut off does not follow a server on no roster that poses as a later primary.

b and c are paused. x tells a that it is the one member of a new epoch, and would then be its donor.
CONTROL=1 has x say that it is no primary.
"""
from testbed import *

SECONDS = 3


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc"})
    fleet.start_and_init()
    assert fleet.ask("a", "SET", "seat:1", "ann", "NX") == "OK"
    fleet.stop("x")
    for name in "bc":
        fleet.process[name].send_signal(signal.SIGSTOP)
    status = lambda: json.loads(fleet.get("a", "/status"))["groups"][0]
    assert until(lambda: status()["phase"] == "minority", 20)

    peer = Peer("x", "a").admitted()
    view, me = peer.view_of("seats"), fields("x", peer.process, 1)
    view.update({ID: fields(fields(view[ID][0][0] + 1, 1), 1), MEMBERS: [me]})
    view[CONFIGURATION][ROSTER].append("x")
    seen, end = set(), time.time() + SECONDS
    while time.time() < end:
        peer.recovery("seats", INQUIRE)
        peer.recovery("seats", STANDING, standing(peer, True, view, me, not CONTROL))
        peer.admitted()
        seen.add((status()["phase"], status()["needs"]))
        sleep(0.02)
    has_followed = any(phase != "minority" for phase, _ in seen)
    assert has_followed or CONTROL or ("minority", "file") in seen, "a did not understand x"
    for name in "bc":
        fleet.process[name].send_signal(signal.SIGCONT)
    is_served = until(lambda: fleet.ask("a", "GET", "seat:1") == "ann", 20)
    return has_followed or not is_served, f"a's phase and needs were {sorted(seen, key=str)}; the seat is {'' if is_served else 'not '}served"


run(case)
