#!/usr/bin/env python3
"""A server on no roster does not stop a healthy group by posing as a founder.

x sends each member `Prepare` with the highest ballot that there is, and `Confirm`. Then it goes away and is revoked.
CONTROL=1 leaves out the `Confirm`.
"""
from testbed import *


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc"})
    fleet.start_and_init()
    assert fleet.ask("a", "SET", "seat:1", "ann", "NX") == "OK"
    fleet.stop("x")

    ballot = fields(2**64 - 1, 2**64 - 1)
    peers = [Peer("x", name, timeout=2).admitted() for name in "abc"]
    try:
        promises = [peer.recovery("seats", PREPARE, ballot, answer=PROMISE) for peer in peers]
        for peer, promise in zip(peers, promises):
            CONTROL or peer.recovery("seats", CONFIRM, ballot, promise[1], promise[1])
        for peer in peers:
            peer.ping()
    except OSError as error:
        assert isinstance(error, TimeoutError), "x was cut off, so its frame was not understood"
    peers = None
    fleet.servers = "abc"
    fleet.write()
    fleet.cli("reload", "--no-wait")

    sleep(1)
    if until(lambda: fleet.ask("a", "GET", "seat:1") == "ann", 25):
        return False, "the group serves the seat"
    print(fleet.cli("status", "seats")[1])
    status, output = fleet.cli("force", "seats", "--yes")
    print(output)
    answer = fleet.ask("a", "GET", "seat:1")
    return True, f"25 s later, with a, b and c all up and connected, the seat was not served; `force` exited with {status}; GET then gave {answer[:60]!r}"


run(case)
