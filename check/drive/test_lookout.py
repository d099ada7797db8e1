"""A view is timed by the first server that has it, and a late one does not count."""

import threading
import time
import unittest
from contextlib import nullcontext
from types import SimpleNamespace

from .lookout import Lookout


def lookout(**servers) -> Lookout:
    fleet = SimpleNamespace(
        asker=lambda server: nullcontext(SimpleNamespace(ping=lambda: None, size=servers[server])),
        view_size_at=lambda client, _group: client.size(),
    )
    return Lookout(fleet, None, set(servers))


class FirstView(unittest.TestCase):
    def test_a_server_that_does_not_answer_hides_no_view(self):
        over, sizes = threading.Event(), [0, 0, 1]
        self.addCleanup(over.set)
        self.assertIsNotNone(lookout(a=over.wait, b=lambda: sizes.pop(0)).first_view(time.monotonic() + 60))
        self.assertEqual(sizes, [])

    def test_no_view_and_a_late_view_both_fail(self):
        self.assertIsNone(lookout(a=lambda: 0).first_view(time.monotonic() + 0.1))
        self.assertIsNone(lookout(a=lambda: 1).first_view(time.monotonic() - 1))
