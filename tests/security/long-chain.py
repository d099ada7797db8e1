#!/usr/bin/env python3
"""A stranger's handshake does not freeze a server.

Its chain is of made-up certificates: six layers of eight intermediates that name each other, so 8^6 paths to try, and
one more that is slow to parse. CONTROL=1 sends as many bytes, with names that do not link up.
"""
import base64
from testbed import *

LONGEST_HARMLESS_S = 0.5


def der(tag, *parts):
    body = b"".join(parts)
    length = bytes([len(body)]) if len(body) < 128 else b"\x81" + bytes([len(body)]) if len(body) < 256 else b"\x82" + len(body).to_bytes(2, "big")
    return bytes([tag]) + length + body


def sequence(*parts):
    return der(0x30, *parts)


def oid(text):
    return der(6, bytes.fromhex(text))


def certificate(subject, issuer, public_key, extensions):
    name = lambda text: sequence(der(0x31, sequence(oid("550403"), der(0x0C, text.encode()))))
    algorithm, validity = sequence(oid("2a8648ce3d040302")), sequence(der(0x17, b"200101000000Z"), der(0x17, b"491231000000Z"))
    signed = sequence(der(0xA0, der(2, b"\2")), der(2, b"\1"), algorithm, name(issuer), validity, name(subject), public_key, der(0xA3, sequence(extensions)))
    body = base64.encodebytes(sequence(signed, algorithm, der(3, b"\0\0"))).decode()
    return f"-----BEGIN CERTIFICATE-----\n{body}-----END CERTIFICATE-----\n"


def write_chain():
    key, path = f"{ROOT}/stranger.key", f"{ROOT}/stranger.pem"
    subprocess.run(["openssl", "genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", key], check=True)
    public_key = subprocess.run(["openssl", "pkey", "-in", key, "-pubout", "-outform", "DER"], check=True, capture_output=True).stdout
    is_authority = sequence(oid("551d13"), der(4, sequence(der(1, b"\xff"))))
    unknown = sequence(oid("2a"), der(4))
    chain = [certificate("leaf", "0", public_key, unknown)]
    for layer in range(6):
        chain += [certificate(str(layer), "z" if CONTROL else str(layer + 1), public_key, is_authority)] * 8
    chain.append(certificate("slow", "slow", public_key, unknown * 7400))
    open(path, "w").write("".join(chain))
    return path, key


def case():
    fleet = Fleet(CACHE, "abc", {"seats": "abc"})
    fleet.start_and_init()
    chain, key = write_chain()
    clients = {name: fleet.client(name, timeout=90) for name in "abc"}
    assert clients["a"]("SET", "seat:1", "ann") == "OK"

    held = [tls_socket(fleet.port(name, "address"), 15, chain, key, STRANGER) for name in "abc"]
    began, waited = time.time(), {}
    sleep(0.1)

    def ping(name):
        try:
            clients[name]("PING")
        except OSError:
            pass
        waited[name] = time.time() - began

    threads = [threading.Thread(target=ping, args=(name,)) for name in "abc"]
    for thread in threads:
        thread.start()
    health = fleet.probe("a")
    for thread in threads:
        thread.join()
    times = ", ".join(f"{name} {waited[name]:.1f} s" for name in "abc")
    return min(waited.values()) > LONGEST_HARMLESS_S, f"after one stranger's handshake each, the servers next answered PING after: {times}; /healthz gave {health}"


run(case)
