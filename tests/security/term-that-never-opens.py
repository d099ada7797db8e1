#!/usr/bin/env python3
"""A member's broadcasts do not pile up without limit at the other members of a group that uses `Owners`.

c is run as a sidecar in place of a cache. Its client sends log entries for a term that never opens.
CONTROL=1 sends the same entries for another view, which are dropped.
"""
from testbed import *

LIMIT_MIB, SECONDS = 512, 40
# In CBOR: the first entry of term 9, in the view with these three numbers.
HEADER = b"\x82\1\x82\0\x82\x83\xa2\0\xa2\0\x1b%s\1\x1b%s\1\x1b%s\0\x09\x84\1\0\0\1"


def case():
    fleet = Fleet(CACHE, "abc", {"seats": "abc"})
    fleet.start_and_init()
    member, view = replace_with_sidecar(fleet, "c", "seats")
    entry = HEADER % tuple(it.to_bytes(8, "big") for it in (view[0], view[1], view[2] + CONTROL)) + bytes(250_000)
    before = most = fleet.resident_mib("a")
    began, sent = time.time(), 0
    while time.time() - began < SECONDS and most - before < LIMIT_MIB and sent < 2 * LIMIT_MIB << 20:
        sent += len(entry) * isinstance(member("SUBMIT", "seats", entry), int)
        member("NEXT", "seats", "TIMEOUT", 0)
        most = max(most, fleet.resident_mib("a"))
    assert CONTROL or most - before > 32, "a did not keep the entries, so they were not understood"
    return most - before >= LIMIT_MIB, f"c sent {sent >> 20} MiB in {time.time() - began:.1f} s, and a went from {before} MiB to {most} MiB, holding no keys"


run(case)
