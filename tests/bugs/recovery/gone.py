"""Servers that were called gone come back, while they or the outsiders run the released build."""

from rig import CONTROL, Fleet, need, sleep, until

ALL, OUTSIDERS = "abcdefghij", "efghij"


def return_on_the_released_build(out_of_reach: str, released: str = "ab") -> tuple[bool, str]:
    f = Fleet(ALL, {"seats": ("ab", "")})
    f.released = "ab"
    f.up(ALL, count=2)
    need(f.serves("a", 10), "the group does not serve")
    f.kill("ab")
    f.write(ALL, {"seats": ("cd", "")}, to="cd")
    f.tell("cd", 1)
    until(lambda: f.tool("force", "seats", "--gone", "a,b", "--yes")[0] == 0, 20, "the order was refused", 2)
    f.refill_and_resume("c", "seats")
    need(f.sell("c", "ann") == 100, "the new servers do not sell")
    f.cut("ab", out_of_reach)
    f.released = "" if CONTROL else released
    f.stop(OUTSIDERS)
    f.start(OUTSIDERS + "ab")
    sleep(6)
    again = f.sell("a", "bob", timeout=4)
    return again > 0, f"{again} of 100 sold seats were sold again"
