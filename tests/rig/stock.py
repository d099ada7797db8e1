"""Node programs on stock libraries, a fleet with cluster ports, and the Java example."""

import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any

from .builds import Step, copy_jars
from .cache import Cache
from .machines import Name, Names
from .play import ROOT, WORK, sh
from .replicas import App

# The row for ioredis in "Clients that resend" of docs/cache.md. Change it here if the page changes.
IOREDIS = "autoResendUnfulfilledCommands: false, commandTimeout: 2000, failoverDetector: true, sentinelCommandTimeout: 2000"
# What that section says to give `duplicate`.
IOREDIS_WATCHING = "retryStrategy: null"
IOREDIS_BLOCKING = "retryStrategy: null, commandTimeout: undefined"
IOREDIS_PACKAGE = "ioredis@" + os.environ.get("IOREDIS", "6.1.0")

_SERVE = """
import { createInterface } from "node:readline";
const say = (it) => console.log(JSON.stringify(it));
say({ ok: true });
for await (const line of createInterface(process.stdin)) {
  try { say({ ok: (await eval(`(async () => ${JSON.parse(line)})()`)) ?? null }); }
  catch (error) { say({ error: error.name, text: error.message }); }
}
"""


def packages(*names: str) -> Step:
    install = "npm install --silent --no-audit --no-fund --ignore-scripts --prefix".split()
    return lambda work: subprocess.check_call([*install, work, *names])


def node(name: str, source: str) -> App:
    """Runs `source`, and then each expression that it is sent."""
    (WORK / f"{name}.mjs").write_text(source + _SERVE)
    return App(["node", WORK / f"{name}.mjs"], WORK / f"{name}.log")


def host(fleet: Cache, name: Name) -> str:
    return json.dumps(dict(zip(("host", "port"), fleet.address(name), strict=True)))


class Clustered(Cache):
    """Each server's cluster port is 400 above its client port."""

    def text(self, servers: Names | None = None) -> str:
        return re.sub(r'client = "(.*):(\d+)"\n', lambda it: f'{it[0]}cluster = "{it[1]}:{int(it[2]) + 400}"\n', super().text(servers))

    def cluster_url(self, name: Name) -> str:
        address, port = self.address(name)
        return f"redis://{address}:{port + 400}"


def build_map(work: Path) -> None:
    copy_jars("clients/java", work)
    sh(f"javac -cp '{work}/jars/*' -d {work}/classes $(find {ROOT}/clients/java -name '*.java')")


class Map:
    """The Java library's example."""

    def __init__(self, url: str):
        command = ["java", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", f"{WORK}/classes:{WORK}/jars/*", "example.ReplicatedMap", url, "g"]
        pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": open(WORK / "maps.log", "a")}
        self.process = subprocess.Popen(command, text=True, bufsize=1, **pipes)

    def __call__(self, line: str) -> str:
        assert self.process.stdout
        print(line, file=self.process.stdin)
        return self.process.stdout.readline().strip()
