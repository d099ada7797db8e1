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
    ballot = [view["id"][0] + 1, time.time_ns()]
    promise = peer.recovery("seats", PREPARE, number(*ballot), answer=PROMISE)
    promise.numbers(2)
    candidate = promise.member()
    peer.recovery("seats", CONFIRM, number(*ballot) + encode_member(candidate) * 2, answer=CONFIRMED)
    view.update(id=ballot + [1], members=[candidate], origin=1)
    if not CONTROL:
        view["configuration"]["app"] = b"nonsense"
    peer.recovery("seats", STANDING, blob(liar) + number(peer.process, 0, 1) + encode_view(view) + bytes(13))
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
