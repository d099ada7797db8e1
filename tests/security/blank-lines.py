#!/usr/bin/env python3
"""Strangers who send blank lines to the client port do not get a server evicted.

CONTROL=1 has the same connections send PING.
"""
import multiprocessing, selectors
from testbed import *

CONNECTIONS, SECONDS = 200, 8


def flood(port, sent):
    data = b"PING\r\n" * 2730 if CONTROL else b"\n" * 16384
    selector = selectors.DefaultSelector()
    for _ in range(CONNECTIONS):
        connection = tls_socket(port, source=STRANGER)
        connection.setblocking(False)
        selector.register(connection, selectors.EVENT_WRITE)
    deadline = time.time() + SECONDS
    while time.time() < deadline:
        for key, _ in selector.select(0.1):
            try:
                sent.value += key.fileobj.send(data)
            except (ssl.SSLWantWriteError, ssl.SSLWantReadError):
                pass
            except OSError:
                selector.unregister(key.fileobj)


def case():
    fleet = Fleet(CACHE, "abc", {"seats": "abc"})
    fleet.start_and_init()
    sleep(5)  # Servers that have just started are more patient.
    victim, other = fleet.client("a", timeout=60), fleet.client("b")
    view = lambda: other("INFO").split("group_seats:")[1].split(",keys")[0]
    before, sent = view(), multiprocessing.Value("q", 0, lock=False)
    attacker = multiprocessing.Process(target=flood, args=(fleet.port("a", "client"), sent))
    attacker.start()
    longest, views = 0, [before]
    while attacker.is_alive():
        began = time.time()
        victim("PING")
        longest = max(longest, time.time() - began)
        views += [it for it in [view()] if it != views[-1]]
        sleep(0.05)
    assert attacker.exitcode == 0 and sent.value > 0, "the strangers never connected"
    return len(views) > 1, f"a stranger sent {sent.value >> 20} MiB to a in {SECONDS} s; a's longest wait for PING was {longest:.2f} s; b went through {' -> '.join(views)}"


run(case)
