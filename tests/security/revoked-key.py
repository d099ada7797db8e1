#!/usr/bin/env python3
"""A stolen key that has been revoked as the manual says reads and sells no seat.

The thief tries to stay among a server's peers in three ways:
1. It has a cache server pass a question on to it, again and again.
2. It keeps asking for a server's standing in a group that has no primary there.
3. It listens at x's address, where a cache server with an old route might dial it with a buyer's claim.

CONTROL=1 has the thief only ping, and in the third case gives it a certificate of another server.
"""
from testbed import *

AFTER_S = 15  # Three times as long as a call lasts.


def call_itself(thief):
    thief.send(thief.question(pass_on("x", route("seats"))))


def inquire(thief):
    thief.recovery("next-event", INQUIRE)


def hang_on(trick, stop):
    while not stop.is_set():
        try:
            thief = Peer("x", "a")
            while not stop.is_set():
                CONTROL or trick(thief)
                thief.ping()
                sleep(0.2)
        except OSError:
            sleep(0.1)


def execute(thief, *words):
    """Carries out one command as a buyer, at the group's owner. Returns the last line of the reply."""
    kind, [lead] = thief.ask(route("seats"))
    assert (kind, lead[0], lead[1][0]) == (LEAD, "seats", PRIMARY)
    view, command = lead[1][1][0][0], number(0, len(words)) + b"".join(map(blob, words))
    for member in view[MEMBERS]:
        batch = [time.time_ns(), 1, 0, [view[ID], 0, 0], None, [[[False], command]]]
        kind, answer = thief.ask(pass_on(member[0], cbor(variant(EXECUTE, "seats", batch))))
        if kind == ANSWER_AFTER and answer[0][0] == 0:
            replies = answer[0][1][0]
            return replies[2].decode().split()[-1]


def revoke_x(fleet):
    fleet.groups["seats"] = "abc"
    fleet.write()
    fleet.cli("reload")
    assert until(lambda: [it["roster"] for it in fleet.status()["groups"] if it["group"] == "seats"] == [list("abc")], 20)
    fleet.servers = fleet.servers.replace("x", "")
    fleet.write()
    status, output = fleet.cli("reload")
    assert status == 0, output
    sleep(AFTER_S)


def keep_connected(trick):
    shutil.rmtree(f"{ROOT}/data", True)
    fleet = Fleet(CACHE, "abcx", {"seats": "abcx"})
    fleet.apps = {"seats": '{ prefix = "seat:" }', "next-event": '{ prefix = "next:" }'}
    fleet.write()
    fleet.start_and_init()
    if trick is inquire:
        fleet.groups["next-event"] = "abc"
        fleet.write()
        assert fleet.cli("reload")[0] == 0
    assert fleet.ask("b", "SET", "seat:1", "ann", "NX") == "OK"

    fleet.stop("x")
    assert until(lambda: fleet.members("a") == list("abc"), 20)
    assert execute(Peer("x", "a").admitted(), "GET", "seat:1") == "ann", "the thief is not obeyed even before"
    stop = threading.Event()
    thread = threading.Thread(target=hang_on, args=(trick, stop), daemon=True)
    thread.start()
    sleep(1)
    revoke_x(fleet)
    stop.set()
    thread.join()

    try:
        thief = Peer("x", "a")
        read = execute(thief, "GET", "seat:1")
        execute(thief, "SET", "seat:1", "thief")
        saw = f"a new connection was let in and read {read!r}"
    except OSError:
        read, saw = None, "a new connection was turned away"
    now = fleet.ask("b", "GET", "seat:1")
    for name in "abc":
        fleet.stop(name)
    return read is not None or now != "ann", f"[{trick.__name__}] {saw}, and the seat is now {now!r}"


def say_ok_to_everything(listener, context):
    while True:
        try:
            thief = Peer("x", connection=context.wrap_socket(listener.accept()[0], server_side=True))
            while True:
                ok = variant(ANSWER, variant(0, fields([1] * 40, [5] * 40, b"+OK\r\n" * 40), fields({1: 0}, [0, 0])))
                thief.answer_next(lambda kind: ok if kind == EXECUTE else variant(SAME_TERM))
        except OSError:
            pass


def wait_to_be_dialled():
    shutil.rmtree(f"{ROOT}/data", True)
    fleet = Fleet(CACHE, "abcdx", {"seats": "abcx"})
    fleet.start_and_init()
    buyer, seats = fleet.client("d"), [f"seat:{it}" for it in range(40)]
    assert all(buyer("SET", seat, "ann", "NX") == "OK" for seat in seats)
    assert "owns=1" in fleet.ask("x", "INFO"), "d would never dial x"
    fleet.stop("x")
    Peer("x", "d").admitted().connection.close()
    revoke_x(fleet)

    context, owner = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), "c" if CONTROL else "x"
    context.load_cert_chain(f"{ROOT}/certs/{owner}.pem", f"{ROOT}/certs/{owner}.key")
    listener = socket.create_server((HOST, fleet.port("x", "address")))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=say_ok_to_everything, args=(listener, context), daemon=True).start()
    # Paused, so that d cannot hear of the new view before the thief has answered.
    for name in "abc":
        fleet.process[name].send_signal(signal.SIGSTOP)
    buyers = [fleet.client("d") for _ in seats]
    for buyer, seat in zip(buyers, seats):
        buyer.send("SET", seat, "bob", "NX")
    sleep(0.1)
    for name in "abc":
        fleet.process[name].send_signal(signal.SIGCONT)
    resold = sum(buyer.read() == "OK" for buyer in buyers)
    return resold > 0, f"[wait_to_be_dialled] d sold {resold} of ann's {len(seats)} seats to bob"


def case():
    outcomes = [keep_connected(call_itself), keep_connected(inquire), wait_to_be_dialled()]
    return any(shows for shows, _ in outcomes), f"{AFTER_S} s after x was revoked: " + "; ".join(saw for _, saw in outcomes)


run(case)
