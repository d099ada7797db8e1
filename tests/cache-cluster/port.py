"""What the cluster port says, with TLS and a token, beside a second prefix."""

import subprocess

from clustered import SLOTS, Clustered, slot
from rig import Err, encode, main, sleep, wait_for

GROUPS = {f"seats-{n}": (roster, "app.prefix = 'seat:'") for n, roster in enumerate(["abc", "bcd", "cda"])}
SEATS = [next(key for n in range(99) if slot(key := f"seat:{n}") * 3 // SLOTS == group) for group in range(3)]


def every_server_shows_the_same_whole_map(cache, owners):
    for name in cache.names:
        client = cache.cluster_client(name)
        ranges = [(first, last, master[1]) for first, last, master, *_ in client("CLUSTER", "SLOTS")]
        ports = list(map(cache.cluster_port, owners))
        assert ranges == list(zip([0, 5462, 10923], [5461, 10922, 16383], ports, strict=True)), ranges
        nodes = [it.split() for it in client("CLUSTER", "NODES").splitlines()]
        assert [it[0] for it in nodes if "myself" in it[2]] == [client("CLUSTER", "MYID")]
        assert len({it[1] for it in nodes}) == len(nodes) == (5 if name == "e" else 4), nodes
        assert sum(len(it[3]) for it in client("CLUSTER", "SHARDS")) == len(nodes)
        assert "cluster_state:ok" in client("CLUSTER", "INFO") and "cluster_enabled:1" in client("INFO")
        assert client("CLUSTER", "KEYSLOT", "x{gala}y") == slot("gala")
        assert isinstance(client("CLUSTER", "MEET", "x", 1), Err)
    assert cache.ask("a", "CLUSTER", "SLOTS") == "ERR This instance has cluster support disabled"
    assert cache.cluster_client("a", log_in=False)("CLUSTER", "SLOTS").startswith("NOAUTH")


def only_a_request_that_has_not_run_is_redirected(cache, owners):
    seat, other = SEATS[0], next(it for it in "abc" if it != owners[0])
    moved = f"MOVED {slot(seat)} 127.0.0.1:{cache.cluster_port(owners[0])}"
    for name in other, "e":
        client = cache.cluster_client(name)
        wait_for(lambda: client("GET", seat) == moved, 10, "no MOVED")  # noqa: B023
        assert client("INCR", seat) == moved and cache.ask(name, "GET", seat) is None
    # The outsider's word of the owner grows old meanwhile.
    sleep(1.5)
    assert client("INCR", seat) == moved
    client = cache.cluster_client(other)
    assert client.pipe([["WATCH", seat], ["MULTI"], ["INCR", seat], ["EXEC"]]) == ["OK", "OK", "QUEUED", [1]]
    # Neither a transaction nor a key of another prefix may overtake a command that was redirected.
    replies = client.pipe([["INCR", seat], ["MULTI"], ["INCR", seat], ["EXEC"], ["INCR", f"user:{{{seat}}}"]])
    assert [it.split()[0] for it in replies] == ["MOVED", "OK", "MOVED", "EXECABORT", "MOVED"], replies
    # That holds after the pipeline too, since the client may not have read its replies.
    assert client("READONLY") == "OK" and client("GET", seat) == client("WATCH", seat) == moved
    assert client("INCR", f"user:{{{seat}}}") == moved and client("DEL", SEATS[1], seat).startswith("CROSSSLOT")
    client = cache.cluster_client(other)
    assert client("INCR", f"user:{{{seat}}}") == 1
    assert client("READONLY") == "OK" and client("GET", seat) == "1" and client("INCR", seat) == moved
    assert client("COMMAND", "GETKEYS", "ZUNIONSTORE", "to", 1, "from") == ["to", "from"]


def only_the_client_port_lists_keys(cache, _):
    cache.many("a", [["SET", it, "x"] for it in SEATS])
    refusal = "ERR the cluster port does not list or count keys: use the client port"
    for name in cache.names:
        client = cache.cluster_client(name)
        assert client.pipe([["DBSIZE"], ["KEYS", "seat:*"], ["SCAN", 0], ["SCAN", 1]]) == [refusal] * 4
        assert client.pipe([["READONLY"], ["DBSIZE"]]) == ["OK", refusal]
        assert client("RANDOMKEY") in cache.ask(name, "KEYS", "*") and cache.ask(name, "DBSIZE") == 4


def a_pipeline_is_redirected_to_its_end_and_a_new_owner_only_once_steady(cache, owners):
    seat, rest = SEATS[0], [it for it in "abc" if it != owners[0]]
    begun, second = {it: cache.cluster_client(it) for it in rest}, encode("SET", seat, "second")
    for client in begun.values():
        client.sock.sendall(encode("SET", seat, "first") + second[:-1])
        assert client.read().startswith("MOVED")
    cache.kill(owners[0])
    heir = cache.owners()[0]
    for client in begun.values():
        client.sock.sendall(second[-1:])
        assert client.read().startswith("MOVED")
    wait_for(lambda: begun[heir]("GET", seat) == "x", 10, "the heir goes on redirecting")
    # A server outside the group hears of the heir only when it is asked.
    outsider = cache.cluster_client("e")
    wait_for(lambda: cache.cluster_client("e")("GET", seat) == "x", 10, "no forwarding while the owner is new")
    wait_for(lambda: outsider("GET", seat).endswith(f":{cache.cluster_port(heir)}"), 10, "no MOVED to the heir")

    cache.start(owners[0])
    wait_for(lambda: cache.owners()[:3] == owners and cache.info(heir, "seats-0")["members"] == "3", 30, "no handover")


def redis_benchmark_runs(cache, _):
    words = ["--cluster", "-p", str(cache.cluster_port("e")), "-a", cache.token, "-q", "-n", "5000", "-t", "set,get"]
    cache.well()
    report = subprocess.run(["redis-benchmark", *words], capture_output=True, text=True, check=True)
    assert report.stdout.count("requests per second") == 2 and "Error" not in report.stderr, report


def test():
    cache = Clustered("abcde", GROUPS | {"the-rest": ("abd", "")}, secure=True).up()
    owners = cache.owners()[:3]
    every_server_shows_the_same_whole_map(cache, owners)
    only_a_request_that_has_not_run_is_redirected(cache, owners)
    only_the_client_port_lists_keys(cache, owners)
    a_pipeline_is_redirected_to_its_end_and_a_new_owner_only_once_steady(cache, owners)
    redis_benchmark_runs(cache, owners)
    return False, "the cluster port answers as documented"


main(test)
