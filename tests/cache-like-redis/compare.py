"""Sends the same bytes to a cache and to Redis. Usage: compare.py BINARIES [INPUTS [SEED]], in a private network."""

import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter

CACHE, REDIS = 7000, 6379
FLEET = f"""cluster = "c"
auto_init = true
servers.a = {{ address = "127.0.0.1:7001", client = "127.0.0.1:{CACHE}" }}
groups.g.roster = ["a"]
"""
# k is a key, v a value, n a number, t a time to live, and o some options of SET.
SHAPES = ["SET k v", "SET k v", "SET k v o", "SET k n o", "SETNX k v", "SETEX k t v", "PSETEX k t v", "GET k"]
SHAPES += ["MGET k k", "DEL k", "DEL k k", "EXISTS k k", "INCR k", "DECR k", "INCRBY k n", "DECRBY k n"]
SHAPES += ["EXPIRE k t", "PEXPIRE k t", "ECHO v", "PING v"]
SCRAPS = [
    b"a",
    b"b",
    b"1",
    b'"',
    b'"',
    b"'",
    b"'",
    b"\\",
    b'\\"',
    b"\\'",
    b"\\\\",
    b"\\n",
    b"\\a",
    b"\\x41",
    b"\\x4",
]
SCRAPS += [
    b"\\xfF",
    b"\\x00",
    b"\\xg1",
    b" ",
    b"\t",
    b"\r",
    b"\x0b",
    b"\x0c",
    b"\x1a",
    b"\x85",
    b"\xc2\xa0",
    b"#",
]
SPELLINGS = ["{}"] * 12 + [
    "-{}",
    "+{}",
    "0{}",
    " {}",
    "{} ",
    "{}.0",
    "{}e0",
    "0x{}",
    "{}\0",
    "-0",
    "",
    "{:_}",
    "١",
]
NUMBERS = [0, 1, 7, 2**31, 2**63 - 1, 2**63, 2**63 + 1, 2**64 + 1]
LONG_TIMES = [0, 10**6, 10**7, 2**32, 2**45, 2**54, 2**63 - 1, 2**63, 2**64 + 10**6]
LINE_ENDS = [b"\r\n"] * 40 + [b"\n", b"\r", b"\r\r\n", b" \r\n", b""]


def words_of(rng):
    def number(among):
        return rng.choice(SPELLINGS).format(rng.choice(among)).encode()

    def text():
        scraps = b"".join(rng.choices(SCRAPS, k=rng.randint(0, 3)))
        quote = rng.choice([b"", b'"', b"'"])
        return rng.choice([b"a", b"b", quote + scraps + quote, b"a" + quote + scraps + quote])

    def option():
        name = rng.choice([b"NX", b"xx", b"Get", b"EX", b"px", b"KEEPTTL", b"NX\0"])
        return [name, number(LONG_TIMES)] if name in (b"EX", b"px") else [name]

    name, *kinds = rng.choice(SHAPES).split()
    words = [rng.choice([name, name.lower(), name.title()]).encode()]
    for kind in kinds:
        if kind == "o":
            words += [word for _ in range(rng.randint(1, 3)) for word in option()]
        else:
            words.append(text() if kind in "kv" else number(NUMBERS if kind == "n" else LONG_TIMES))
    return rng.choice([words] * 20 + [words[:-1], [*words, text()]])


def inline(rng, words):
    gaps = [b" "] * 10 + [b"  ", b"\t", b"\r", b"\x0b", b" \x0c"]
    line = rng.choice([b"", *gaps]) + words[0] + b"".join(rng.choice(gaps) + word for word in words[1:])
    return line + rng.choice([b"\r\n", b"\n", b" \n", b"\r\r\n", b"\x0c\n"])


def oddly_framed(rng, words):
    def head(kind, length):
        spelling = rng.choice(["{}"] * 200 + SPELLINGS)
        return (
            kind + spelling.format(length + rng.choice([0] * 60 + [-1, 1])).encode() + rng.choice(LINE_ENDS)
        )

    return head(b"*", len(words)) + b"".join(head(b"$", len(w)) + w + rng.choice(LINE_ENDS) for w in words)


def framed(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


class Refusal(bytes):
    """The wording of errors may differ."""

    def __eq__(self, other):
        return isinstance(other, Refusal)


def read_reply(replies):
    line = replies.readline()
    kind, rest = line[:1], line[1:-2]
    if kind == b"$":
        return None if rest == b"-1" else replies.read(int(rest) + 2)[:-2]
    if kind == b"*":
        return [read_reply(replies) for _ in range(int(rest))]
    return {b"+": bytes.decode, b":": int, b"-": Refusal}[kind](rest)


def converse(port, wire):
    with socket.create_connection(("127.0.0.1", port), 60) as client, client.makefile("rb") as replies:
        client.sendall(wire)
        client.shutdown(socket.SHUT_WR)
        return [read_reply(replies) for _ in iter(replies.peek, b"")]


def take_contents(port, keys):
    """Empties the store. Gives each key's value, each one's time to live, and how many other keys there were."""
    asked = b"".join(framed(verb, key) for key in keys for verb in (b"GET", b"TTL", b"DEL"))
    replies = converse(port, asked)
    (info,) = converse(port, framed(b"INFO")) if port == CACHE else [b",keys=0,"]
    return replies[0::3], replies[1::3], int(info.split(b",keys=")[1].split(b",")[0])


def is_about_an_unfinished_line(error, wire):
    """Redis drops a line that never ends without a word, and a zero byte hides a line's end from it."""
    if b"zero byte in an inline command" in error:
        return b"\0" in wire
    return b"input ended inside a command" in error and not wire.endswith(b"\n")


def compare(rng):
    wire = rng.choice([inline, oddly_framed])(rng, words_of(rng))
    before = rng.choice(SPELLINGS).format(rng.choice(NUMBERS)).encode()
    ours, theirs = (converse(port, framed(b"SET", b"a", before) + wire)[1:] for port in (CACHE, REDIS))
    keys = [b"a", *set(converse(REDIS, framed(b"KEYS", b"*"))[0]) - {b"a"}]
    (values, ttls, strays), (wanted, wanted_ttls, _) = (take_contents(port, keys) for port in (CACHE, REDIS))
    same_ttls = all(
        a == b or min(a, b) > 0 and abs(a - b) < 100 for a, b in zip(ttls, wanted_ttls, strict=True)
    )
    if theirs and ours == [*theirs, Refusal()] and is_about_an_unfinished_line(ours[-1], wire):
        ours.pop()
    if ours == theirs and values == wanted and same_ttls and not strays:
        return "refused by both" if all(reply == Refusal() for reply in ours) else "carried out by both"
    is_unchanged = values == [before] + [None] * (len(keys) - 1) and ttls[0] == -1 and not strays
    if ours and all(reply == Refusal() for reply in ours) and is_unchanged:
        return (
            "refused by both" if all(reply == Refusal() for reply in theirs) else "refused by the cache alone"
        )
    sys.exit(
        f"FAILED with a = {before}: {wire}\n"
        f"  cache: {ours}, then {values} {ttls} and {strays} other keys\n"
        f"  Redis: {theirs}, then {wanted} {wanted_ttls}"
    )


def main(binaries, inputs="20000", seed=None):
    seed = seed or str(random.getrandbits(32))
    print(f"seed {seed}")
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/fleet.toml", "w") as file:
            file.write(FLEET)
        commands = (
            [os.path.abspath(f"{binaries}/viewsync-cache"), "serve", "--name", "a"],
            ["redis-server", "--save", ""],
        )
        servers = [subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL) for command in commands]
        for _ in range(600):
            try:
                if all(converse(port, framed(b"GET", b"a")) == [None] for port in (CACHE, REDIS)):
                    break
            except ConnectionError:
                pass
            time.sleep(0.1)
        rng = random.Random(seed)
        outcomes = Counter(compare(rng) for _ in range(int(inputs)))
        for server in servers:
            server.kill()
            server.wait()
    print(dict(outcomes))
    assert 4 * outcomes["carried out by both"] > int(inputs)


main(*sys.argv[1:])
