"""Hundreds of real cache servers for `managed-fleet`, each in a network namespace, and what their logs say."""
import asyncio
import re
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

GROUPS_OF_600 = {40: 5, 20: 10, 9: 15, 5: 30, 3: 90}
PEER_PORT, CLIENT_PORT, HTTP_PORT = 7101, 7001, 7201
VIEW = re.compile(r'^(\S+) .*installed a view group=(\S+) epoch=(\S+) view=(\d+) .*cause="([^"]*)"', re.MULTILINE)
EVICTION = re.compile(r"(\w+): (Silent|Lagging|Lossy|Crashed)")


def sh(script: str) -> None:
    subprocess.run(["sh", "-e"], input=script, text=True, check=True)


@dataclass
class Life:
    """One process of a server."""

    server: str
    process: subprocess.Popen[bytes]
    log: Path
    ended_at: float = float("inf")
    cpu_s: float = 0
    views: set[tuple[str, str, int]] = field(default_factory=set)

    def measure(self) -> float:
        if self.process.poll() is None:
            # What clock_getcpuclockid gives.
            self.cpu_s = time.clock_gettime(~self.process.pid << 3 | 2)
        return self.cpu_s


class Fleet:
    def __init__(self, binaries: Path, servers: int, evict_after_ms: int | None) -> None:
        self.binaries, self.names = binaries, [f"s{n:03}" for n in range(servers)]
        self.hosts = {name: f"10.{7 + n // 200}.{n % 200}.2" for n, name in enumerate(self.names)}
        self.racks = {name: f"zone-{n % 3}" for n, name in enumerate(self.names)}
        self.lives: list[Life] = []
        self.running: dict[str, Life] = {}
        self._judged: set[tuple[str, str, str, str]] = set()
        sizes = [size for size, count in GROUPS_OF_600.items() for _ in range(count * servers // 600)]
        self.group_count = len(sizes)
        lines = ['cluster = "bench"', "managed = true", "replace_after_s = 10", 'tls.dir = "certs"']
        lines += [f'auth.{it}_token_file = "{it}.token"' for it in ("client", "operator")]
        lines += [f"settings.evict_after_ms = {evict_after_ms}"] * bool(evict_after_ms)
        for name, host in self.hosts.items():
            ports = f'address = "{host}:{PEER_PORT}", client = "{host}:{CLIENT_PORT}", http = "{host}:{HTTP_PORT}"'
            lines.append(f'servers.{name} = {{ {ports}, rack = "{self.racks[name]}" }}')
        lines += [f"groups.g{n:03}.replicas = {size}" for n, size in enumerate(sizes)]
        Path("fleet.toml").write_text("\n".join(lines))
        sh(f"{binaries}/viewsync certs >/dev/null")
        self._plug_in()

    def _plug_in(self) -> None:
        """This namespace routes between them. Neighbours are fixed, since all namespaces share one small table of those that are learnt."""
        near, far = "02:00:00:00:00:01", "02:00:00:00:00:02"
        script = """mount -t tmpfs none /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward
            nft 'table ip bench { set dark { type ipv4_addr; };
                chain arriving { type filter hook prerouting priority 0; ip saddr @dark drop; ip daddr @dark drop; }; }'\n"""
        for name, host in self.hosts.items():
            router = host.removesuffix("2") + "1"
            script += f"""printf '%s\\n' 'netns add {name}' 'link add {name} address {near} type veth peer name eth0 address {far} netns {name}' \\
                    'addr add {router}/24 dev {name}' 'link set {name} addrgenmode none up' 'neigh add {host} lladdr {far} dev {name}' | ip -batch -
                printf '%s\\n' 'link set lo up' 'addr add {host}/24 dev eth0' 'link set eth0 addrgenmode none up' \\
                    'neigh add {router} lladdr {near} dev eth0' 'route add default via {router}' | nsenter --net=/run/netns/{name} ip -batch -\n"""
        sh(script)

    def _set_dark(self, verb: str, names: list[str]) -> None:
        hosts = ", ".join(self.hosts[it] for it in names)
        sh(f"nft 'add element ip bench dark {{ {hosts} }}; {verb} element ip bench dark {{ {hosts} }}'")

    def cut_between(self, one: str, other: str) -> None:
        these, those = ("{ %s }" % ", ".join(host for it, host in self.hosts.items() if self.racks[it] == rack) for rack in (one, other))
        rules = f"ip saddr {these} ip daddr {those} drop; ip saddr {those} ip daddr {these} drop;"
        sh(f"nft 'table ip cut {{ chain arriving {{ type filter hook prerouting priority 0; {rules} }}; }}'")

    def mend(self) -> None:
        sh("nft delete table ip cut")

    async def start(self, names: list[str]) -> None:
        def launch(name: str) -> Life:
            command = ["nsenter", f"--net=/run/netns/{name}", f"{self.binaries}/viewsync-cache", "serve", "--name", name, "--data-dir", name]
            path = Path(f"{name}.{sum(it.server == name for it in self.lives)}.log")
            with path.open("w") as log:
                return Life(name, subprocess.Popen(command, stdin=subprocess.DEVNULL, stderr=log), path)

        self._set_dark("delete", names)
        for life in await asyncio.gather(*(asyncio.to_thread(launch, it) for it in names)):
            self.lives.append(life)
            self.running[life.server] = life

    def cut_power(self, names: list[str]) -> None:
        """They stop together, and their machines answer nothing."""
        lives = [self.running.pop(it) for it in names]
        for life in lives:
            life.measure()
        for life in lives:
            life.ended_at = time.time()
            life.process.send_signal(signal.SIGSTOP)
        self._set_dark("add", names)
        for life in lives:
            life.process.kill()
        for life in lives:
            life.process.wait()

    async def tool(self, *words: str) -> tuple[int, str]:
        process = await asyncio.create_subprocess_exec(
            self.binaries / "viewsync", *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        said = (await process.communicate())[0].decode()
        return await process.wait(), said

    async def all_say(self, path: str) -> bool:
        """Whether every running server answers this probe with 200."""

        async def probe(name: str) -> bool:
            try:
                async with asyncio.timeout(5):
                    reader, writer = await asyncio.open_connection(self.hosts[name], HTTP_PORT)
                    writer.write(f"GET {path} HTTP/1.1\r\n\r\n".encode())
                    line = await reader.readline()
            except OSError:
                return False
            writer.close()
            return line.startswith(b"HTTP/1.1 200")

        return all(await asyncio.gather(*map(probe, self.running)))

    def cpu_s(self) -> dict[str, float]:
        """Of each server, so far."""
        used = dict.fromkeys(self.names, 0.0)
        for life in self.lives:
            used[life.server] += life.measure()
        return used

    def memory_mib(self) -> str:
        statuses = [Path(f"/proc/{it.process.pid}/status").read_text() for it in self.running.values() if it.process.poll() is None]
        peaks = sorted(int(it.split("VmHWM:")[1].split()[0]) >> 10 for it in statuses)
        return f"peak memory {peaks[len(peaks) // 2]} MiB (most {peaks[-1]})"

    def wrong_evictions(self) -> list[str]:
        """The views since the last call that left out a process which was in the view before, and still had power."""
        evictions: dict[tuple[str, str, str, str], tuple[str, str]] = {}
        for life in self.lives:
            for at, group, epoch, number, cause in VIEW.findall(life.log.read_text(errors="replace")):
                life.views.add((group, epoch, int(number)))
                for server, why in EVICTION.findall(cause):
                    key = group, epoch, number, server
                    evictions[key] = min(evictions.get(key, (at, why)), (at, why))
        wrong = []
        for key in sorted(evictions.keys() - self._judged, key=evictions.__getitem__):
            (group, epoch, number, server), (at, why) = key, evictions[key]
            lives = [it for it in self.lives if it.server == server and datetime.fromisoformat(at).timestamp() < it.ended_at]
            if any((group, epoch, int(number) - 1) in it.views for it in lives):
                own = [it[17:23] + it.split(": ", 1)[-1][:70] for it in lives[0].log.read_text(errors="replace").splitlines() if it < at]
                wrong.append(f"{at[11:23]} {group[:9]} evicts {server}: {why}, after {own[-3:]}")
        self._judged |= evictions.keys()
        return wrong

    def commonest_warnings(self) -> list[str]:
        lines = (line for life in self.lives for line in life.log.read_text(errors="replace").splitlines())
        kinds = Counter(re.sub(r"\w*\d\w*", "#", it[28:])[:140] for it in lines if " INFO " not in it)
        return [f"{count:6} {kind}" for kind, count in kinds.most_common(8)]
