#!/usr/bin/env python3
"""A member does not make another outgrow its budget by sending a share's worth in each of a run of views.

x sends 3.5 MiB, announces the next view, and repeats. It answers no barrier, so a's application is never handed those views.
CONTROL=1 sends the same chunks in one view, and a then hangs up on x.
"""
from testbed import *

BUDGET_MIB, CHUNKS = 64, 14


def case():
    fleet = Fleet(SIDECAR, "ax", {"g": "ax"})
    fleet.start("ax")

    def take_part(name):
        member = fleet.client(name, timeout=60)
        assert member("JOIN", "g") == "OK"
        try:
            while True:
                member("NEXT", "g", "TIMEOUT", 100)
        except OSError:
            pass

    for name in "ax":
        threading.Thread(target=take_part, args=(name,), daemon=True).start()
    assert fleet.cli("init")[0] == 0 and until(fleet.is_whole, 20)
    status = lambda: json.loads(fleet.get("a", "/status"))["groups"][0]
    rank, own = next((rank, it) for rank, it in enumerate(status()["view"]["members"]) if it["server"] == "x")
    fleet.process["x"].send_signal(signal.SIGSTOP)

    peer = Peer("x", "a", process=own["process"])
    view, chunk, last, most = peer.view_of("g"), struct.pack("<I", 250_000) + bytes(250_000), 1, 0
    try:
        for _ in range(200):
            within = dict(view[ID])
            for last in range(last + 1, last + 1 + CHUNKS):
                peer.send(bare_data("g", within) + struct.pack("<BQI", rank, last, len(chunk)) + chunk)
            if not CONTROL:
                view[ID][1] += 1
                cut = [last if it == rank else 1 for it in range(2)]
                peer.send(to_group("g", IN_VIEW, within, variant(DECIDED, fields(view, cut, [1, 1], [0, 0], [], False))))
                last = 1
            peer.ping()
            most = max(most, status()["memory_bytes"] >> 20)
            if most > 4 * BUDGET_MIB:
                break
    except OSError as error:
        print(f"x was cut off: {error!r}")
    assert CONTROL or most > BUDGET_MIB / 2, "a took too few of the views, so they were not understood"
    return most > BUDGET_MIB + 1, f"with a budget of {BUDGET_MIB} MiB, a reported {most} MiB for the group, and {fleet.resident_mib('a')} MiB were resident"


run(case)
