#!/usr/bin/env python3
"""A peer that does not read does not make a server panic.

x shares no group with a. It stops reading, and pings until a's queue of pongs is just short of the 1 MiB at which a hangs up.
Then a client asks a for one of x's keys, so that a's own ping overflows the queue. CONTROL=1 leaves room for that ping.
"""
from testbed import *

QUEUE_BYTES = 1 << 20


def case():
    fleet = Fleet(CACHE, "abcx", {"seats": "abc", "other": "x"})
    fleet.apps = {"seats": '{ prefix = "seat:" }', "other": '{ prefix = "other:" }'}
    fleet.write()
    fleet.start_and_init()
    assert fleet.ask("a", "SET", "seat:1", "ann") == "OK"
    fleet.stop("x")

    open("/proc/sys/net/ipv4/tcp_rmem", "w").write("4096 16384 16384")
    peer = Peer("x", "a")
    peer.ping()
    peer.send(PING)
    pong_bytes = 4 + len(peer.frame())
    # The answers to one record of inquiries are more than the sockets hold, so a writes nothing after them.
    peer.send(*[to_group("seats", RECOVERY, variant(INQUIRE))] * 900)
    sleep(0.5)
    peer.send(*[PING] * (QUEUE_BYTES // pong_bytes - 10 * CONTROL))
    sleep(1)
    fleet.ask("a", "GET", "other:1", timeout=1)

    sleep(15)
    panic = [line for line in fleet.log("a").splitlines() if "panicked" in line]
    if not panic:
        return False, f"a did not panic, and GET gives {fleet.ask('a', 'GET', 'seat:1')!r}"
    state = f"is still running, /healthz gives {fleet.probe('a')} and GET gives {fleet.ask('a', 'GET', 'seat:1')!r}" if fleet.is_up("a") else "has exited"
    print(fleet.cli("status", "seats")[1])
    return True, f"{panic[0].strip()} 15 s later, a {state}"


run(case)
