#!/usr/bin/env python3
"""A stranger's silent connections do not close those of operators.

The operator asks for the status page's data while one server is paused, and for a reload from 50 ms away.
CONTROL=1 opens ten connections a second.
"""
import collections
from testbed import *

RATE, ROUND_TRIP_S, TRIES = 10 if CONTROL else 3000, 0.05, 5


def flood(port):
    held, began, count = collections.deque(), time.time(), 0
    while True:
        sleep(max(0, began + count / RATE - time.time()))
        connection = socket.socket()
        connection.setblocking(False)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.bind((STRANGER, 0))
        connection.connect_ex((HOST, port))
        held.append(connection)
        count += 1
        len(held) > 500 and held.popleft().close()


def is_answered(fleet, request, delay):
    try:
        with tls_socket(fleet.port("a", "http")) as it:
            sleep(delay)
            it.sendall(f"{request} HTTP/1.1\r\nHost: {HOST}\r\nAuthorization: Bearer {fleet.token['operator']}\r\n\r\n".encode())
            return it.recv(4096).startswith(b"HTTP/1.1 200")
    except OSError:
        return False


def case():
    fleet = Fleet(CACHE, "abc", {"seats": "abc"})
    fleet.start_and_init()
    fleet.process["c"].send_signal(signal.SIGSTOP)
    threading.Thread(target=flood, args=(fleet.port("a", "http"),), daemon=True).start()
    sleep(0.5)
    assert subprocess.check_output(["ss", "-Htn", "dst", STRANGER]), "the stranger never connected"
    pages = sum(is_answered(fleet, "GET /fleet", 0) for _ in range(TRIES))
    # The request reaches the server one round trip after it has accepted the connection and answered the handshake.
    reloads = sum(is_answered(fleet, "POST /reload", ROUND_TRIP_S) for _ in range(TRIES))
    return min(pages, reloads) < TRIES, f"with a stranger opening {RATE} connections a second, the operator got {pages} of {TRIES} answers to GET /fleet, and {reloads} of {TRIES} to POST /reload"


run(case)
