"""`import` and `export`, judged by what ordinary commands then read from each side."""

import contextlib
import itertools
import os
import socket
import time

from rig import WORK, Cache, main, need, sh, spawn, wait_for
from rig.real_redis import start_redis

OLD, BACK = "redis://127.0.0.1:6390", "redis://127.0.0.1:6391"
TOMORROW_MS = int(time.time() + 86400) * 1000 + 123
LARGE = 5000
EVICTING = 'app = { max_memory_mib = 64, when_full = "evict_expiring", on_loss = "carry_on" }'


def fill(redis):
    commands = [("SET", f"seat:{{gig{it % 7}}}:{it}", f"buyer {it}") for it in range(3000)]
    commands += [("SET", b"\0\xff \r\n{", b"\0\xfe"), ("SET", "", ""), ("SET", "number", -12), ("SET", "full", b"x" * (1 << 20))]
    for suffix, count in ("", 5), (":large", LARGE):
        for it in range(count):
            commands += [("HSET", f"hash{suffix}", f"f{it}", it), ("SADD", f"set{suffix}", f"m{it}"), ("RPUSH", f"list{suffix}", it % 3)]
            commands += [("ZADD", f"zset{suffix}", it / 8 - 1, f"m{it}"), ("XADD", f"stream{suffix}", f"{it + 1}-1", "seat", it)]
        commands += [("XGROUP", "CREATE", f"stream{suffix}", "ledger", 0), ("XDEL", f"stream{suffix}", "4-1")]
        commands += [("XREADGROUP", "GROUP", "ledger", "ann", "COUNT", 2, "STREAMS", f"stream{suffix}", ">")]
    commands += [("ZADD", "zset", "inf", "top"), ("ZADD", "zset:large", "-inf", "bottom"), ("SADD", "numbers", 3, 1, 2)]
    # Together these are more than one request may write, or one reply may hold.
    commands += [("RPUSH", "heavy", bytes([it]) * (1 << 20)) for it in range(17)]
    commands += [("PEXPIREAT", key, TOMORROW_MS) for key in ("number", "hash", "list:large")]
    redis.many(commands)


def contents(client):
    def read(key):
        match client("TYPE", key):
            case "string":
                return client("GET", key)
            case "list":
                step = 1 if key == b"heavy" else LARGE
                return [client("LRANGE", key, at, at + step - 1) for at in range(0, client("LLEN", key), step)]
            case "set":
                return set(client("SMEMBERS", key))
            case "hash":
                words = client("HGETALL", key)
                return words if key == b"hash" else dict(zip(words[::2], words[1::2], strict=True))
            case "zset":
                return client("ZRANGE", key, 0, -1, "WITHSCORES")
            case "stream":
                pages = [client("XRANGE", key, at, at + 999) for at in range(0, LARGE + 1, 1000)]
                return pages, client("XPENDING", key, "ledger"), client("XINFO", "GROUPS", key)[0][:8]

    keys = [it.encode("latin1") for it in client("KEYS", "*") if "\0importing:" not in it]
    seats = sorted(it for it in keys if it.startswith(b"seat:"))
    found = dict(zip(seats, client.many(("GET", it) for it in seats), strict=True))
    return found | {key: (read(key), client("PTTL", key) > 0) for key in keys if key not in found}


def check_same(client, wanted, what):
    got = contents(client)
    need(got == wanted, f"{what} differs in {[it for it in got.keys() | wanted.keys() if got.get(it) != wanted.get(it)][:5]}")


def relay_once(port, to, most_bytes, watch=len):
    """Passes one connection on, shows `watch` what it sends, and cuts it once it has sent so much."""
    listener = socket.create_server(("127.0.0.1", port))

    def relay(source, sink, left, watch):
        with contextlib.suppress(OSError):
            while left > 0 and (data := source.recv(min(left, 1 << 16))):
                watch(data)
                sink.sendall(data)
                left -= len(data)
        for it in source, sink:
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)

    def serve():
        near, far = listener.accept()[0], socket.create_connection(to)
        spawn(lambda: relay(far, near, 1 << 40, len))
        relay(near, far, most_bytes, watch)

    spawn(serve)


def test():
    os.environ["TMPDIR"] = str(scratch := WORK / "tmp")
    scratch.mkdir()
    fleet = Cache("ab", {"one": ("a", "app.max_memory_mib = 64"), "two": ("a", EVICTING)}, "format = 8").up()
    url, cache, old = fleet.url("b"), fleet.client("a"), start_redis()

    def run(code, says, *words):
        said = fleet.tool(*words, "--redis-server", os.environ.get("REDIS_SERVER", "redis-server"), program="viewsync-cache")
        need(said.code == code and says in said.words, f"`{' '.join(words)}` should exit with {code} and say {says!r}")

    def refuse(says, *words):
        before = cache("DBSIZE")
        run(1, says, "import", *words)
        need(cache("DBSIZE") == before, "a refused import has written")

    fill(old)
    wanted = contents(old)
    old("RPUSH", "too large", b"x" * ((1 << 20) + 1))
    refuse('"too large": value is larger than 1 MiB', OLD, url)
    run(0, "would leave out 1 key ", "import", OLD, url, "--skip-unsupported", "--dry-run")
    old.many([("DEL", "too large"), ("SELECT", 3), ("SET", "other", 1), ("SELECT", 0)])
    refuse("keys in db3 too", OLD, url)
    run(0, "would copy 1 key ", "import", OLD, url, "--db", "3", "--dry-run")
    old.many([("SELECT", 3), ("FLUSHDB",), ("SELECT", 0), *(("SETRANGE", f"ballast:{it}", 1 << 19, "x") for it in range(250))])
    refuse("raise app.max_memory_mib", OLD, fleet.url("a"))
    old("DEL", *(f"ballast:{it}" for it in range(250)))
    refuse("wrong order", url, OLD)
    cache("SET", "seat:{gig0}:0", "someone else")
    refuse('"seat:{gig0}:0"', OLD, url)
    need(cache("GETDEL", "seat:{gig0}:0") == "someone else" and cache("DBSIZE") == 0, "something was written")

    # The cut comes while the heavy list is being built.
    relay_once(6399, fleet.address("a"), 12 << 20)
    run(1, "run this again", "import", OLD, "redis://127.0.0.1:6399")
    (leftover,) = (it.encode("latin1") for it in cache("KEYS", b"heavy?importing:*"))
    need(cache("EXISTS", "heavy") == 0 and cache("TTL", leftover) in range(61), "half a list is there to stay")
    run(0, "copied and verified", "import", OLD, url)
    check_same(cache, wanted, "the cache")
    # The cache may postpone a deadline, if its owner is frozen.
    need(all(-5 <= cache("PEXPIRETIME", it) - TOMORROW_MS < 60_000 for it in ("number", "hash", "list:large")), "a deadline has moved")
    run(0, f"copied and verified 0 keys, and found {len(wanted)} there", "import", OLD, url)

    cache.many([("SET", "seat:{gig0}:0", "someone else"), ("RPOP", "list:large"), ("PERSIST", "hash")])
    run(0, "kept 3 keys", "import", OLD, url, "--if-different", "keep")
    need(cache("GET", "seat:{gig0}:0") == "someone else", "a kept key has changed")
    run(0, "replaced ", "import", OLD, url, "--if-different", "replace")
    check_same(cache, wanted, "the cache, after a replacement,")

    back = start_redis(port=6391)
    run(0, f"copied and verified {len(wanted)} keys", "export", url, BACK)
    need(back("DBSIZE") == len(wanted), "the half of a list was exported")
    check_same(back, wanted, "the exported Redis")
    run(0, "wrote seats.rdb", "export", url, "seats.rdb")
    run(1, "exists already", "export", url, "seats.rdb")
    check_same(start_redis("--dbfilename", "seats.rdb", port=6392), wanted, "the exported file")

    old("SAVE")
    cache("FLUSHALL")
    sh("head -c 20000 dump.rdb >short.rdb")
    refuse("has failed", "short.rdb", url)
    refuse("not an RDB file", "fleet.toml", url)
    run(0, f"copied and verified {len(wanted)} keys", "import", "dump.rdb", url)
    check_same(cache, wanted, "the cache, after a file,")
    wait_for(lambda: not [*scratch.iterdir(), *WORK.glob(".viewsync-*")], 30, "a private Redis has left files")

    # A program writes to Redis just before the third pass, which verifies.
    back.many([("FLUSHALL",), ("SET", "moving", 1), ("SET", "going", 1)])
    passes = itertools.count(1)

    def meddle(data):
        if b"SCAN" in data and next(passes) == 3:
            back.many([("INCR", "moving"), ("DEL", "going")])

    relay_once(6398, ("127.0.0.1", 6391), 1 << 40, meddle)
    run(1, '"moving": different\n  "going": copied, and then deleted', "import", "redis://127.0.0.1:6398", url)
    return False, f"{len(wanted)} keys went in and out"


main(test, 400)
