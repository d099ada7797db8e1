"""Sells each seat once, at any member: python inventory.py SIDECAR_URL HTTP_PORT"""

import json
import sys
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import viewsync


@dataclass
class Claim:
    seat: str
    buyer: str


def sell(sold: dict[str, str], claim: Claim) -> bool:
    if claim.seat in sold:
        return False
    sold[claim.seat] = claim.buyer
    return True


class Shop(BaseHTTPRequestHandler):
    def answer(self) -> None:
        """POST /SEAT/BUYER says whether the buyer got the seat, and GET / lists the sales."""
        claim = Claim(*self.path[1:].partition("/")[::2])
        try:
            status, body = 200, json.dumps(seats.execute(claim) if self.command == "POST" else seats.read(dict))
        except viewsync.Error as error:
            status, body = 504 if isinstance(error, viewsync.InDoubt) else 503, json.dumps(str(error))
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(f"{body}\n".encode())

    do_GET = do_POST = answer


with viewsync.Replica(sys.argv[1], "seats", dict[str, str](), sell) as seats:
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Shop).serve_forever()
