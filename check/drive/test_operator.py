"""After `reload`, each server has until one deadline to show a whole view, however slow the others are."""

import threading
import time
import unittest
from types import SimpleNamespace

from .operator import Operator


def astray(view_size, deadline: float) -> list[str]:
    fleet = SimpleNamespace(groups={"g": SimpleNamespace(name="g", roster="ab")}, view_size=view_size)
    return Operator(fleet, None)._astray(deadline)


class Astray(unittest.TestCase):
    def test_no_server_gains_time_while_another_is_awaited(self):
        asked, a_is_whole = threading.Event(), threading.Event()

        def view_size(server, _group):
            if server == "a":
                asked.wait(10)
                a_is_whole.set()
                return 2
            size = 2 if a_is_whole.is_set() else 1
            asked.set()
            return size

        self.assertEqual(astray(view_size, 0), ["b in g: 1"])

    def test_a_server_is_asked_again_before_the_deadline(self):
        sizes = {"a": [1, 1, 2], "b": [2]}
        self.assertEqual(astray(lambda server, _: sizes[server].pop(0), time.monotonic() + 60), [])
