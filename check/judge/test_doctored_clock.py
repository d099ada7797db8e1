"""A step of the wall clock excuses a key's expiry only if it came in time, and was large enough."""

import unittest

from ..record import SECOND
from .test_doctored import SOON, add, both, cache_record, change, judge_cache, line
from .timeline import Timeline


def step(seconds: float, by: float):
    return add("faults", line(seconds, "clock", began=(seconds - 0.001) * SECOND, step=by * SECOND))


def is_broken(judge: str, *doctors) -> bool:
    both(*doctors)(record := cache_record())
    for request in record["requests"]:
        if request["command"][0] == "SET" and "PX" not in request["command"]:
            request["command"] += ["EX", 60]
    return bool(judge_cache(record)[judge].broken)


class Doctored(unittest.TestCase):
    def test_a_seat_may_be_sold_again_only_once_the_wall_clock_has_ended_its_life(self):
        def is_sold_twice(*steps):  # at 1 s and at 2 s
            return is_broken("no-seat-sold-twice", change("requests", 2, reply=None), *steps)

        self.assertFalse(is_sold_twice(step(1.2, 61)))
        self.assertFalse(is_sold_twice(step(1.1, 13), step(1.2, 47)))
        self.assertTrue(is_sold_twice())
        self.assertTrue(is_sold_twice(step(1.2, 50)))
        self.assertTrue(is_sold_twice(step(1.2, -61)))
        self.assertTrue(is_sold_twice(step(0.4, 61)))  # before the first sale
        self.assertTrue(is_sold_twice(step(2.1, 61)))  # after the second

    def test_a_counter_never_expires(self):
        self.assertTrue(is_broken("counted-exactly-once", change("requests", 5, reply=1), step(4.2, 61)))

    def test_a_hold_ends_early_or_late_only_by_as_much_as_the_clock_stepped(self):
        early = both(change("requests", 10, began=9_990_000), change("requests", 11, **SOON))
        self.assertFalse(is_broken("expires-on-time", early, step(10.005, 1)))
        self.assertTrue(is_broken("expires-on-time", early, step(10.005, 0.01)))
        self.assertTrue(is_broken("expires-on-time", early, step(10.005, -1)))
        self.assertTrue(is_broken("expires-on-time", early, step(10.03, 1)))
        late = change("requests", 11, reply="h")
        self.assertFalse(is_broken("expires-on-time", late, step(10.05, -1)))
        self.assertTrue(is_broken("expires-on-time", late, step(10.05, -0.1)))
        self.assertTrue(is_broken("expires-on-time", late, step(10.05, 1)))
        self.assertTrue(is_broken("expires-on-time", late, step(10.2, -1)))

    def test_logs_are_dated_by_the_clock_as_it_then_was(self):
        stepped = line(10, "clock", began=9.98 * SECOND, wall=1070, step=60 * SECOND)
        timeline = Timeline([line(0, "clock", began=0, wall=1000), stepped, line(20, "end")])
        for wall, seconds in ((1005, 5), (1069.99, 9.99), (1075, 15)):
            self.assertAlmostEqual(timeline.at(wall) / SECOND, seconds)
