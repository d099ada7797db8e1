#!/usr/bin/env python3
"""`viewsync reload` does not succeed while the client port stays open, or keeps a replaced token.

The fleet is `insecure` and has no token for clients. One edit removes `insecure` and changes the operator token.
CONTROL=1 adds a token for clients in the same edit.
"""
from testbed import *


def case():
    fleet = Fleet(CACHE, "abc", {"seats": "abc"})
    secure = open(fleet.path).read()
    no_client_token = "".join(line for line in secure.splitlines(True) if "client_token" not in line)
    open(fleet.path, "w").write("insecure = true\n" + no_client_token)
    fleet.ask = lambda name, *words: until(lambda: fleet.probe(name) == 200, 10) and "PONG"
    fleet.start_and_init()

    open(fleet.path, "w").write(secure if CONTROL else no_client_token)
    open(f"{ROOT}/operator.token", "w").write("the-new-token")
    for process in fleet.process.values():
        process.send_signal(signal.SIGHUP)
    sleep(1)
    status, output = fleet.cli("reload")
    print(output)
    call = lambda *words: Client(tls_socket(fleet.port("a", "client"), source=STRANGER))(*words)
    write, old = call("SET", "seat:1", "stranger"), call("AUTH", "operator", fleet.token["operator"])
    return status == 0 and "OK" in (write, old), f"`reload` exited with {status}; SET with no token then gave {write!r}, and AUTH with the old operator token {old!r}"


run(case)
