"""A replicated service in Python: named counters, with a copy at every member of a group.

    python tally.py SIDECAR_PORT HTTP_PORT
    curl -X POST localhost:HTTP_PORT/apples    # counts one, and answers once that is stable
    curl localhost:HTTP_PORT                   # shows this member's copy

A message is a counter's name. Counting commutes, so each sender's own order is all the order that
is needed. A snapshot has a part for each counter, "NAME COUNT". Tally.java does the same, and the
two can share a group.
"""

import sys
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

GROUP = "demo"


def connect(port, **options):
    # No retries: a repeated SEND would count twice, and a new connection has not joined.
    text = {"decode_responses": True, "encoding_errors": "replace"}
    return redis.Redis(port=port, socket_timeout=None, retry=Retry(NoBackoff(), 0), **text, **options)


def is_name(text):
    return text.isascii() and text.isalnum()


class Tally:
    def __init__(self, port):
        self.member = connect(port, single_connection_client=True)
        self.pool = connect(port)
        # A pool of its own, since waiting counts can fill the other.
        self.giver = connect(port)
        self.lock = threading.Lock()
        self.counts = Counter()
        self.in_primary = False

    def run(self):
        """Takes part in the group until it has left. Each NEXT acknowledges the events before it."""
        self.member.execute_command("JOIN", GROUP)
        while True:
            for event in self.member.execute_command("NEXT", GROUP):
                if event == ["left"]:
                    return
                if event[0] == "left":
                    self.join_again()
                with self.lock:
                    self.apply(event)

    def join_again(self):
        """This server has been taken off the roster, and may be put back."""
        while True:
            try:
                return self.member.execute_command("JOIN", GROUP)
            except redis.ResponseError:
                time.sleep(1)

    def apply(self, event):
        match event:
            case ["message" | "replay", _sender, name] if is_name(name):  # Anybody can send anything.
                self.counts[name] += 1
            case ["view", view_id, _me, _origin, members]:
                print("view", view_id, *members, flush=True)
                self.in_primary = True
            case ["primary"]:
                self.in_primary = True
            case ["minority" | "excluded"]:
                self.in_primary = False
            case ["reset"]:
                self.counts.clear()
            case ["snapshot-part", part]:
                name, count = part.split()
                self.counts[name] = int(count)
            case ["snapshot-wanted", snapshot]:
                # Copy now, and give it from another thread, so that this member does not fall behind.
                threading.Thread(target=self.give, args=(snapshot, self.lines()), daemon=True).start()

    def lines(self):
        return [f"{name} {count}" for name, count in sorted(self.counts.items())]

    def give(self, snapshot, parts):
        try:
            for part in parts:
                self.giver.execute_command("SNAPSHOT", GROUP, snapshot, "PART", part)
            self.giver.execute_command("SNAPSHOT", GROUP, snapshot, "END", len(parts))
        except redis.ResponseError as error:
            print("snapshot:", error, flush=True)  # The joiner has gone, or will ask again.

    def count(self, name):
        try:
            return 200, self.pool.execute_command("SEND", GROUP, name)
        except redis.ResponseError as error:
            return 503, str(error)  # REFUSED may be retried. INDOUBT may have counted.
        except redis.exceptions.MaxConnectionsError:
            return 503, "REFUSED too many counts are waiting"

    def show(self):
        with self.lock:
            return (200, "\n".join(self.lines())) if self.in_primary else (503, "not in the primary")


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(*self.server.tally.show())

    def do_POST(self):
        name = self.path[1:]
        self.answer(*self.server.tally.count(name) if is_name(name) else (400, "use letters and digits"))

    def answer(self, status, text):
        body = f"{text}\n".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))  # or an answer that a crash cuts short would look whole
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


if __name__ == "__main__":
    sidecar_port, http_port = map(int, sys.argv[1:])
    http = ThreadingHTTPServer(("127.0.0.1", http_port), Handler)
    http.tally = Tally(sidecar_port)
    threading.Thread(target=http.serve_forever, daemon=True).start()
    http.tally.run()
