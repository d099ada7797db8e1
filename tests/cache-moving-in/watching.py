"""`SLOWLOG`, `CLIENT LIST`, `MEMORY USAGE`, `HOTTAGS` and `INFO`: beside Redis, under users' rules, and as redis_exporter reads them."""

import re
import ssl
import subprocess
import time
import urllib.request

from rig import Cache, Client, Err, main, need, wait_for
from rig.real_redis import start_redis

USERS = """format = 8
[users.checkout]
token_file = "checkout.token"
allow = ["read", "write"]
keys = ["seat:*"]
[users.prometheus]
token_file = "prometheus.token"
allow = ["metrics"]
"""
MISTAKES = ["SLOWLOG", "SLOWLOG GET -2", "SLOWLOG GET x", "SLOWLOG GET 1 2", "SLOWLOG LEN 1", "SLOWLOG RESET 1", "SLOWLOG foo"]
MISTAKES += ["CLIENT LIST TYPE foo", "CLIENT LIST ID x", "CLIENT LIST foo", "CLIENT LIST ID", "CLIENT LIST ID 0", "CLIENT INFO 1"]
MISTAKES += ["CLIENT LIST TYPE replica", "MEMORY USAGE", "MEMORY USAGE none", "MEMORY USAGE k SAMPLES", "MEMORY USAGE k SAMPLES x"]
MISTAKES += ["MEMORY USAGE k SAMPLES -1", "LATENCY LATEST"]
SHARED_FIELDS = ["name", "flags", "db", "sub", "psub", "ssub", "multi", "cmd", "user", "resp"]


def lines(text):
    return [dict(field.split("=", 1) for field in line.split()) for line in text.splitlines()]


def observe(connect):
    """Returns what must be the same in Redis and in the cache."""
    client, *others = (connect() for _ in range(5))
    for name, it in zip(["me", "subscriber", "queuer", "waiter", "tracker"], [client, *others], strict=True):
        it("CLIENT", "SETNAME", name)
    others[0].many([("SUBSCRIBE", "news"), ("PSUBSCRIBE", "n*")])
    others[1].many([("MULTI",), ("GET", "k"), ("GET", "k")])
    others[3].many([("HELLO", 3), ("CLIENT", "TRACKING", "ON"), ("GET", "k")])
    seen = [client(*it.split()) for it in MISTAKES]

    client.many([("CONFIG", "SET", "slowlog-log-slower-than", 0), ("SLOWLOG", "RESET")])
    client.pipe([("SET", "k", "v" * 200), ("SADD", "s", *range(40))])
    log = client("SLOWLOG", "GET", 2)
    need(log[0][0] == log[1][0] + 1 and abs(log[0][1] - time.time()) < 60, f"wrong ids or times: {log}")
    need(log[0][4] == "%s:%d" % client.sock.getsockname(), f"the wrong address: {log}")
    client.many([("GET", "k")] * 300)
    seen += [[(it[3], it[5]) for it in log], client("SLOWLOG", "LEN"), len(client("SLOWLOG", "GET")), len(client("SLOWLOG", "GET", -1))]
    client.many([("CONFIG", "SET", "slowlog-log-slower-than", -1), ("SLOWLOG", "RESET"), ("GET", "k")])
    seen += [client("SLOWLOG", "GET"), client("CONFIG", "GET", "slowlog-log-slower-than")]

    others[2].send("BLPOP", "nothing", 0)
    wait_for(lambda: "blocked_clients:1" in client("INFO"), 30, "nobody is blocked")
    for words in ["LIST"], ["INFO"], ["LIST", "TYPE", "pubsub"], ["LIST", "TYPE", "normal"], ["LIST", "ID", client("CLIENT", "ID")]:
        seen.append([[it[field] for field in SHARED_FIELDS] for it in lines(client("CLIENT", *words)) if it["name"]])
    for it in client, *others:
        it.close()
    return seen


def test():
    fleet = Cache("a", {"seats": ("a", "")}, USERS, secure=True).up()
    start_redis()
    for ours, theirs in zip(observe(lambda: fleet.client("a")), observe(lambda: Client(("127.0.0.1", 6390), 30)), strict=True):
        need(ours == theirs, f"the cache says {ours!r}, and Redis {theirs!r}")

    tokens = {it: (fleet.home / f"{it}.token").read_text().strip() for it in ("client", "operator", "checkout", "prometheus")}
    admin = fleet.client("a")
    admin.many([("FLUSHALL",), ("CONFIG", "SET", "slowlog-log-slower-than", 0), ("SLOWLOG", "RESET")])
    buyer = Client(fleet.address("a"), 30, ssl.create_default_context(cafile=fleet.home / "certs/ca.pem"))
    need(buyer("HELLO", 2, "AUTH", "checkout", tokens["checkout"])[0] == "server", "cannot log in")
    admin.many([("AUTH", tokens["client"]), ("RESUME", "seats", tokens["operator"], "EPOCH", "1-1"), ("SET", "secret", "plans", "EX", 9999)])
    buyer("SET", "seat:{gala}:A1", "ann")
    everything = repr(admin.many([("SLOWLOG", "GET", -1), ("CLIENT", "LIST"), ("HOTTAGS",), ("INFO", "all")]))
    need("plans" in everything and not any(it in everything for it in tokens.values()), "a token is shown, or a command is not")
    need([it[3] for it in buyer("SLOWLOG", "GET")] == [["SET", "seat:{gala}:A1", "ann"], ["SET", "(redacted)"]], "another's key is shown")
    need([it["user"] for it in lines(buyer("CLIENT", "LIST"))] == ["checkout"], "another's connection is shown")
    for words in ("SLOWLOG", "RESET"), ("HOTTAGS",), ("MEMORY", "USAGE", "secret"), ("CONFIG", "SET", "slowlog-log-slower-than", 5):
        need(isinstance(reply := buyer(*words), Err) and reply.startswith("NOPERM"), f"{words} got {reply}")

    need("at most 20000" in admin("CLIENT", "LIST", "ID", *[admin("CLIENT", "ID")] * 20_001), "a listing has no limit")

    admin.many([("GET", f"seat:{{gala}}:{it}") for it in range(900)] + [("GET", "secret")] * 500 + [("GET", f"cold:{it}") for it in range(300)])
    need([it[0] for it in admin("HOTTAGS", 2)[5]] == ["{gala}", "secret"], "the wrong tags are hot")
    used = sum(admin("MEMORY", "USAGE", it) for it in ("secret", "seat:{gala}:A1"))

    options = ["-redis.addr", fleet.url("a"), "-redis.user", "prometheus", "-redis.password", tokens["prometheus"]]
    subprocess.Popen(["prometheus-redis-exporter", *options, "-web.listen-address", "127.0.0.1:9121"], stderr=subprocess.DEVNULL)

    def scrape():
        try:
            text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9121/metrics").read().decode()
        except OSError:
            return {}
        return {name: float(value) for name, value in re.findall(r"^redis_(.*) (\S+)$", text, re.MULTILINE)}

    first = wait_for(scrape, 30, "the exporter does not answer")
    admin.many([("INCR", "secret")] * 7)
    second = scrape()
    wanted = {"up": 1, 'db_keys{db="db0"}': 2, 'db_keys_expiring{db="db0"}': 1, "memory_used_bytes": used, "slowlog_length": 128}
    wanted |= {'commands_total{cmd="incr"}': 7, "memory_max_bytes": 1 << 30, "total_error_replies": first["total_error_replies"] + 7}
    wrong = {name: second.get(name) for name, value in wanted.items() if second.get(name) != value}
    need(second["commands_processed_total"] >= first["commands_processed_total"] + 7, "commands are not counted")
    return wrong, f"redis_exporter gives {len(second)} figures, of which these are wrong: {wrong}"


main(test)
