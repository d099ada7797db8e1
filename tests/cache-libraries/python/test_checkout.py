"""The example checkout, as its README runs it."""

import itertools
import subprocess
import sys
import unittest

from servers import PORTS, until

ports = itertools.cycle(PORTS)


def checkout(line):
    command = [sys.executable, "examples/checkout/checkout.py", "--url", f"redis://127.0.0.1:{next(ports)}"]
    done = subprocess.run([*command, *line.split()], capture_output=True, text=True)
    return (done.stdout + done.stderr).strip()


class Checkout(unittest.TestCase):
    def test_a_basket_is_held_bought_and_released_whole(self):
        for line, answer in [
            ("hold gig ann A1 A2", "held"),
            ("hold gig bob A3 A2", "taken"),
            ("hold gig cat A3 A4", "held"),
            ("release gig bob A3 A2", "0"),
            ("extend gig ann A1 A2", "held"),
            ("buy gig ann A1 A2", "bought"),
            ("buy gig ann A1 A2", "bought"),
            ("release gig ann A1 A2", "0"),
            ("release gig cat A3 A4", "2"),
            ("buy gig cat A3 A4", "lapsed"),
            ("hold gig dan A5 A5", "a basket needs seats, and each only once"),
        ]:
            self.assertEqual(checkout(line), answer, line)

    def test_a_buyer_whose_hold_has_lapsed_cannot_buy(self):
        self.assertEqual(checkout("--hold-ms 200 hold play ann A1 A2"), "held")
        until(lambda: checkout("hold play bob A2") == "held")
        self.assertEqual([checkout("buy play ann A1 A2"), checkout("buy play bob A2")], ["lapsed", "bought"])
