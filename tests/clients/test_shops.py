"""The two example shops take one URL for one seat."""

import json
import os
import socket
import sys
import unittest
from pathlib import Path

from fleet import SERVERS, Fleet, until, url


def ask(server, line):
    with socket.create_connection(("127.0.0.1", 8000 + server)) as connection:
        connection.sendall(line.encode() + b" HTTP/1.0\r\n\r\n")
        with connection.makefile("rb") as response:
            head, _, body = response.read().partition(b"\r\n\r\n")
    status = int(head.split()[1])
    return json.loads(body) if status == 200 else status


def is_open(server):
    try:
        return ask(server, "GET /") == {}
    except ConnectionError:
        return False


class Shops(unittest.TestCase):
    def test_a_seat_has_the_same_name_in_both(self):
        fleet = self.enterContext(Fleet('order = "total"\nevict_after_ms = 20000'))
        python = [sys.executable, Path("clients/python/examples/inventory.py").resolve()]
        for n, program in enumerate([python, python, [os.environ["GO_INVENTORY"]]]):
            fleet.start(f"shop{n}", *program, url(n), str(8000 + n))
        until(lambda: all(map(is_open, SERVERS)))
        seats = {"Box%201": "Box 1", "A%2F1": "A/1", "A+1": "A+1", "%2541": "%41", "Lé": "Lé", "%C3%B6": "ö"}
        for seat in seats:
            self.assertEqual([ask(0, f"POST /{seat}/ann?from=web"), ask(2, f"POST /{seat}/bob")], [True, False], seat)
        for server in 0, 2:
            for path in "/%FF/ann", "/A1", "/A1/", "/A1/ann/more":
                self.assertIn(ask(server, f"POST {path}"), (400, 405), path)
            self.assertEqual(ask(server, "GET /"), dict.fromkeys(seats.values(), "ann"))


unittest.main()
