"""Sells each seat once, at any member: python inventory.py SIDECAR_URL HTTP_PORT"""

import json
import re
import sys
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote_to_bytes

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


def claim_in(path: str) -> Claim:
    """Every shop must read a name in the same way, or one seat could be sold under two."""
    if not (names := re.fullmatch(r"/([^/?]+)/([^/?]+)(?:\?.*)?", path)):
        raise ValueError("post to /SEAT/BUYER")
    return Claim(*(unquote_to_bytes(name.encode("latin-1")).decode() for name in names.groups()))


class Shop(BaseHTTPRequestHandler):
    def answer(self) -> None:
        """POST /SEAT/BUYER says whether the buyer got the seat, and GET / lists the sales."""
        try:
            found = seats.execute(claim_in(self.path)) if self.command == "POST" else seats.read(dict)
            status, body = 200, json.dumps(found)
        except ValueError as error:
            status, body = 400, json.dumps(str(error))
        except viewsync.Error as error:
            status, body = 504 if isinstance(error, viewsync.InDoubt) else 503, json.dumps(str(error))
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body.encode()) + 1))
        self.end_headers()
        self.wfile.write(f"{body}\n".encode())

    do_GET = do_POST = answer


with viewsync.Replica(sys.argv[1], "seats", dict[str, str](), sell) as seats:
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), Shop).serve_forever()
