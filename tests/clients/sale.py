"""Buyers race for seats at three copies of the example inventory, through faults: sale.py FAULTS LANGUAGE LANGUAGE LANGUAGE

A claim wins only if the seat was free, so one that was applied twice would hold a seat and be told that it had lost.
"""

import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from fleet import SERVERS, Fleet, url

PROGRAMS = {
    "python": [sys.executable, str(Path("clients/python/examples/inventory.py").resolve())],
    "go": [os.environ["GO_INVENTORY"]],
}
PATIENCE_S = 60


def request(server, method, path):
    """The body of a success, "undone", or "doubt"."""
    connection = HTTPConnection("127.0.0.1", 8000 + server, timeout=PATIENCE_S)
    try:
        connection.request(method, path)
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else {503: "undone", 504: "doubt"}[response.status]
    except ConnectionRefusedError:
        return "undone"
    except (OSError, HTTPException, json.JSONDecodeError):
        return "doubt"
    finally:
        connection.close()


class Sale:
    def __init__(self):
        self.is_over = threading.Event()
        self.numbers = itertools.count()
        self.claims = []  # the seat, the buyer, and what that was told
        self.answers = Counter()  # by server

    def buy(self, server):
        while not self.is_over.wait(random.uniform(0, 0.02)):
            number = next(self.numbers)
            seat, buyer = f"seat{number // 4}", f"buyer{number}"
            told = request(server, "POST", f"/{seat}/{buyer}")
            self.claims.append((seat, buyer, told))
            self.answers[server] += isinstance(told, bool)

    def await_every_shop(self):
        before, deadline = self.answers.copy(), time.monotonic() + PATIENCE_S
        while stuck := [server for server in SERVERS if self.answers[server] < before[server] + 8]:
            assert time.monotonic() < deadline, f"shops {stuck} sell nothing"
            time.sleep(0.01)

    def judge(self, copies):
        sold, winners = copies[0], defaultdict(list)
        assert isinstance(sold, dict) and all(copy == sold for copy in copies), "the copies differ"
        assert sold.items() <= {claim[:2] for claim in self.claims}, "a seat went to nobody who claimed it"
        for seat, buyer, told in self.claims:
            winners[seat] += [buyer] * (told is True)
            assert len(winners[seat]) <= 1, f"{seat} was sold to {winners[seat]}"
            has_it = sold.get(seat) == buyer
            assert told == "doubt" or has_it == (told is True), f"{buyer} was told {told}, and {sold.get(seat)} has {seat}"
            assert told is not False or seat in sold, f"{buyer} was refused {seat}, which is free"
        print(len(sold), "seats, each sold once. Buyers were told", dict(Counter(it[2] for it in self.claims)))


def pause(fleet, name, seconds):
    fleet.signal([name], SIGSTOP)
    time.sleep(random.uniform(0.5, 1) * seconds)
    fleet.signal([name], SIGCONT)


def block(port, verdict):
    rules = f"type filter hook input priority 0; tcp dport {port} {verdict}; tcp sport {port} {verdict};"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\nchain arrivals {{ {rules} }}\n}}\n", text=True, check=True)
    time.sleep(random.uniform(0.1, 0.4))
    subprocess.run(["nft", "delete table ip cut"], check=True)


FAULTS = {
    "kill a shop": lambda fleet, n: fleet.restart([f"shop{n}"], SIGKILL),
    "kill a sidecar": lambda fleet, n: fleet.restart([f"s{n}"], SIGKILL),
    "stop a sidecar": lambda fleet, n: fleet.restart([f"s{n}"], SIGTERM),
    "kill every sidecar": lambda fleet, _: fleet.restart([f"s{n}" for n in SERVERS], SIGKILL),
    "pause a shop": lambda fleet, n: pause(fleet, f"shop{n}", 1.0),
    "pause a sidecar": lambda fleet, n: pause(fleet, f"s{n}", 0.8),
    "cut a sidecar's port for peers": lambda _, n: block(7100 + n, "drop"),
    "reset a shop's connections": lambda _, n: block(7000 + n, "tcp flags & rst == 0 reject with tcp reset"),
}


def main(faults, *languages):
    sale = Sale()
    with Fleet('order = "total"\ndurable = true') as fleet, ThreadPoolExecutor(9) as pool:
        for n, language in zip(SERVERS, languages, strict=True):
            fleet.start(f"shop{n}", *PROGRAMS[language], url(n), str(8000 + n))
        buyers = [pool.submit(sale.buy, server) for server in [*SERVERS] * 3]
        try:
            sale.await_every_shop()
            deck = list(itertools.islice(itertools.cycle(FAULTS), int(faults)))
            for fault in random.sample(deck, len(deck)):
                victim = random.choice(SERVERS)
                print(time.strftime("%T"), fault, victim, flush=True)
                FAULTS[fault](fleet, victim)
                sale.await_every_shop()
        finally:
            sale.is_over.set()
        for buyer in buyers:
            buyer.result()
        sale.judge([request(server, "GET", "/") for server in SERVERS])


main(*sys.argv[1:])
