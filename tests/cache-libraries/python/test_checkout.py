"""The example checkout, as its README runs it."""

import contextlib
import itertools
import sqlite3
import subprocess
import sys
import tempfile
import unittest
from unittest.mock import patch

import redis
from servers import PORTS, until

sys.path.insert(0, "examples/checkout")
import checkout as example  # noqa: E402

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

    def test_a_late_copy_of_a_hold_changes_nothing(self):
        cache = redis.Redis(port=PORTS[0], decode_responses=True)
        shop, longer = example.Checkout(cache), example.Checkout(cache, 6_000_000)
        seats = {"released": "A1", "extended": "A2", "lapsed": "A3", "refused": "A3", "bought": "A4"}
        baskets = {name: example.Basket("opera", name, (seat,)) for name, seat in seats.items()}
        with patch.object(cache, "evalsha", wraps=cache.evalsha) as sent:
            self.assertEqual(list(map(shop.hold, baskets.values())), ["held", "held", "held", "taken", "held"])
        shop.release(baskets["released"])
        longer.extend(baskets["extended"])
        cache.delete("{opera}:seat:A3")
        shop.buy(baskets["bought"])

        def look():
            return [(cache.get(key), cache.pexpiretime(key)) for it in baskets.values() for key in it.seat_keys()]

        before = look()
        for call in sent.call_args_list:
            cache.evalsha(*call.args)
            self.assertEqual(look(), before, call)
        self.assertEqual(cache.ttl("{opera}:order:bought"), -1)
        self.assertEqual([shop.hold(baskets[name]) for name in ("released", "refused")], ["taken", "held"])

    def test_a_ledger_that_is_killed_misses_no_sale(self):
        cache = redis.Redis(port=PORTS[0], decode_responses=True)
        shop, file = example.Checkout(cache), self.enterContext(tempfile.TemporaryDirectory()) + "/sales.db"

        def sell(names):
            for basket in (example.Basket("gala", str(name), (f"A{name}",)) for name in names):
                self.assertEqual([shop.hold(basket), shop.buy(basket), shop.buy(basket)], ["held", "bought", "bought"])

        @contextlib.contextmanager
        def ledger():
            command = ["examples/checkout/ledger.py", "--url", f"redis://127.0.0.1:{next(ports)}", "gala", file]
            with subprocess.Popen([sys.executable, *command], stdout=subprocess.DEVNULL) as process:
                try:
                    yield
                finally:
                    process.kill()

        with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as db:
            with ledger():
                sell(range(50))
                until(lambda: cache.xlen("{gala}:sales") == 0)
                # It is killed with sales that it has been given, and cannot store.
                db.execute("BEGIN EXCLUSIVE")
                sell(range(50, 100))
                until(lambda: cache.xpending("{gala}:sales", "ledger")["pending"] > 0)
            db.execute("ROLLBACK")
            with ledger():
                sell(range(100, 150))
                until(lambda: cache.xlen("{gala}:sales") == 0)
            sales = db.execute("SELECT basket, seats FROM sales").fetchall()
        self.assertCountEqual(sales, [(str(name), f'["{{gala}}:seat:A{name}"]') for name in range(150)])
        self.assertEqual(cache.xinfo_stream("{gala}:sales")["entries-added"], 150)
