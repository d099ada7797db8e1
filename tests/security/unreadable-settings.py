#!/usr/bin/env python3
"""A first view whose `app` bytes are not TOML does not end a cache server.

The liar runs a founder's two rounds with each member, and then tells it of such a view. That is tried first with the key
of x, which is on no roster, and then with that of c, which is a member. CONTROL=1 sends the group's own `app` bytes.
"""
from testbed import *

admitted = set()


def found_alone(liar, victim):
    peer = Peer(liar, victim, timeout=2)
    view = peer.view_of("seats")
    admitted.add((liar, victim))
    ballot = fields(view[ID][0][0] + 1, time.time_ns())
    candidate = peer.recovery("seats", PREPARE, ballot, answer=PROMISE)[1]
    peer.recovery("seats", CONFIRM, ballot, candidate, candidate, answer=CONFIRMED)
    view.update({ID: fields(ballot, 1), MEMBERS: [candidate], ORIGIN: 1})
    if not CONTROL:
        view[CONFIGURATION][APP] = b"nonsense"
    peer.recovery("seats", STANDING, standing(peer, False, view))
    peer.ping()


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc"})
    fleet.start_and_init()
    assert fleet.ask("a", "SET", "seat:1", "ann", "NX") == "OK"
    for liar, victims in [("x", "abc"), ("c", "ab")]:
        fleet.stop(liar)
        for victim in victims:
            # It may rejoin the others before the third frame has come.
            for _ in range(3):
                try:
                    found_alone(liar, victim)
                except (OSError, AssertionError):
                    pass
                if until(lambda: not fleet.is_up(victim), 1):
                    break
        if dead := [name for name in victims if not fleet.is_up(name)]:
            break
    else:
        assert len(admitted) == 5, f"only these connections were accepted: {admitted}"
        assert CONTROL or any("the agreed `app` table" in fleet.log(name) for name in "ab"), "no cache was handed the view"
        return False, "no server exited"
    print(*fleet.log(dead[0]).splitlines()[-10:], sep="\n")
    fleet.start(dead)
    sleep(1)
    still_dead = [name for name in dead if not fleet.is_up(name)]
    return True, f"after {liar}'s frames, these exited: {', '.join(dead)}; started again, these exited at once: {', '.join(still_dead) or 'none'}"


run(case)
