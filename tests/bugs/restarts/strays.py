"""A group's servers die, and it is truthfully forced onto three others. The gone are switched on again with their disks and
their old fleet file. The group must still restart by itself, since there has never been a second primary.
"""

import signal

from rig import CONTROL, Cache, need, sh, sleep

ALL = "abcdef"


def restart_beside_the_gone(is_durable: bool) -> tuple[bool, str]:
    more = "" if is_durable else "durable = false"
    f = Cache(ALL, {"seats": ("abc", more)}, apart=True)
    end = f.kill if is_durable else f.stop
    f.up()
    need(f.serves("a", 10), "the group does not serve")
    end("abc")
    f.write(ALL, {"seats": ("def", more)}, to="def")
    f.tell("def", signal.SIGHUP)
    f.insist("force", "seats", "--gone", "a,b,c", "--yes", "--erased", step=1)
    f.refill_and_resume("d", "seats")
    need(f.sell("d", "ann") == 100, "the new servers do not sell")
    if CONTROL:
        sh("rm -r data/[abc]/*")
    f.start("abc")
    sleep(6)
    before = f.status("seats")["health"]
    end(ALL)
    if is_durable:
        sh("rm -r data/f/*")
    f.start(ALL)
    serves = f.serves("d", 20)
    f.tool("status", "seats")
    return not serves, f"status said {before} before the restart, and says {f.status('seats')['health']} after it"
