"""The example, as its user would run it: by TLS and by a socket, through stops, and with what can be wrong."""

import subprocess
from pathlib import Path

from rig import Sidecars, main, sh, wait_for

KEYS, VALUE = 200, "é" * 10_000


class Console:
    def __init__(self, name, url, *options, group="g"):
        self.log = Path(f"map-{name}.log")
        command = ["java", "-XX:TieredStopAtLevel=1", "-Dfile.encoding=UTF-8", *options, "example.ReplicatedMap", url, group]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": self.log.open("w")}
        self.process = subprocess.Popen(command, encoding="utf-8", bufsize=1, **pipes)

    def __call__(self, line):
        print(line, file=self.process.stdin)
        return self.process.stdout.readline().strip()

    def comes_to(self, line, answer):
        wait_for(lambda: self(line) == answer, 30, f"{line} never gives {answer[:80]}")

    def logs(self, words):
        wait_for(lambda: words in self.log.read_text(), 30, f"{self.log} never says {words}")

    def close(self):
        self.process.stdin.close()
        return self.process.wait(40)


def test():
    fleet = Sidecars("abc", {"g": ("abc", 'order = "total"')}, "settings.evict_after_ms = 5000", secure=True)
    fleet.start("abc")
    sh("keytool -importcert -noprompt -file certs/ca.pem -keystore trust.p12 -storepass public")
    trust = "-Djavax.net.ssl.trustStore=trust.p12", "-Djavax.net.ssl.trustStorePassword=public"

    def url(name, token=fleet.token):
        return "rediss://:%s@%s:%d" % (token, *fleet.address(name))

    def start(name):
        return Console(name, f"unix://:{fleet.token}@{fleet.home}/c.sock" if name == "c" else url(name), *trust)

    print("each mistake is named")
    for console, words in (
        (Console("token", url("a", "a-wrong-token"), *trust), "WRONGPASS"),
        (Console("trust", url("a")), "SSLHandshakeException"),
        (Console("group", url("a"), *trust, group="other"), "NOGROUP"),
    ):
        console.logs(words)
        assert console("get A1") == "viewsync.RefusedException: not-member"
        assert console.close() == 0
    console = Console("url", f"http://:{fleet.token}@127.0.0.1:7000")
    assert console.close() == 1 and fleet.token not in console.log.read_text()

    print("the first claim wins")
    maps = {it: start(it) for it in "abc"}
    fleet.init()
    for it in maps.values():
        it.comes_to("get A1", "null")
    assert [maps[it](f"putIfAbsent A1 {it}") for it in "cab"] == ["null", "c", "c"]
    for n in range(KEYS):
        assert maps["abc"[n % 3]](f"put {n} {n}{VALUE}") == "null"

    def await_everything():
        for it in maps.values():
            it.comes_to("get A1", "c")
        fleet.whole("g")
        assert all(it(f"get {n}") == f"{n}{VALUE}" for it in maps.values() for n in range(0, KEYS, 7))

    print("a member that closes comes back to a state of many parts")
    assert maps["c"].close() == 0
    maps["c"] = start("c")
    await_everything()

    print("the sidecars save the state when all stop, and the members find them again")
    assert fleet.stop("abc") == [0, 0, 0]
    assert maps["a"]("get A1") == "viewsync.RefusedException: not-member"
    fleet.start("abc")
    await_everything()

    print("they save it when all the members close")
    for it in maps.values():
        it.process.stdin.close()
    assert [it.close() for it in maps.values()] == [0, 0, 0]
    maps = {it: start(it) for it in "abc"}
    await_everything()

    print("a possible loss stops the map, and a close that saves nothing says so")
    fleet.kill("abc")
    assert maps["a"].close() == 1
    maps["a"].logs("could not give its state")
    maps["a"] = start("a")
    fleet.start("abc")
    fleet.needs_force("g")
    fleet.insist("force", "g", "--yes")
    for it in maps.values():
        it.comes_to("get A1", "java.lang.IllegalStateException: the group may have lost entries")
    return False, "the map kept every entry"


main(test, 240)
