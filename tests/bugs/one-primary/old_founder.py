"""A group is truthfully forced from ab onto cd, and back onto rebuilt servers. Then the founder a has its disk rolled back, in place,
to just before it began that epoch, and has the old fleet file. cd return out of reach of b.
"""

import signal
from pathlib import Path

from rig import CONTROL, Cache, need, sh, sleep, wait_for

ALL = "abcdefghij"


def force(f: Cache, onto: str, gone: str) -> None:
    f.write(ALL, {"seats": (onto, "")}, to=onto)
    f.tell(onto, signal.SIGHUP)
    f.insist("force", "seats", "--gone", ",".join(gone), "--yes", "--erased", step=2)
    f.refill_and_resume(onto[0], "seats")


def return_beside_a_rolled_back_founder(roster: str) -> tuple[bool, str]:
    f = Cache(ALL, {"seats": ("ab", "")}, apart=True).up()
    f.kill("ab")
    force(f, "cd", gone="ab")
    f.kill("cd")
    sh("rm -r data/a data/b")
    f.write(ALL, {"seats": (roster, "")}, to="ab")
    f.start("ab")
    record = Path("data/a/known-orders.json")
    wait_for(lambda: '"silent"' in record.read_text(), 20, "a does not hear of the first order")
    force(f, roster, gone="cd")
    need(f.sell("a", "ann") == 100, "the group does not sell")
    if roster == "a":
        sleep(4)
    f.kill("a")
    need('"returned"' in record.read_text(), "a's record has no order to edit")
    if not CONTROL:
        # What release 0.3.0 kept for an order that its founder had yet to begin, and took for a failed one.
        record.write_text(record.read_text().rstrip().replace('"returned"', '"part": "to_found", "returned"'))
    sh("rm data/a/seats.*; cp c.toml a.toml")
    for n in "efghij":
        sh(f"cp c.toml {n}.toml")
    f.tell("efghij", signal.SIGHUP)
    f.net.cut("b", "acd")
    f.start("acd")
    sleep(6)
    again = f.sell("c", "bob", timeout=4)
    return again > 0, f"{again} of 100 sold seats were sold again"
