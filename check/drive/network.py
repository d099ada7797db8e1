"""A network namespace for each server, joined by a router that can drop or delay their packets.

The router is the driver's own private namespace. Clients live there too, so a cut parts servers from
each other and never from their clients.
"""

import subprocess
from pathlib import Path

from .delay import DEVICE, DelayLine

# Cache servers pass requests to each other on the groups' own links, so these rules hit those too.
FORWARDING = {
    "silence-forwarding": "drop",
    "reset-forwarding": "meta l4proto tcp numgen random mod 20 == 0 reject with tcp reset",
}
# Makes round trips long enough for the traffic to count as heavy, however idle the machine is.
NARROW = "tbf rate 250mbit burst 10k limit 8m"


def _batch(command: list[str], lines: list[str]) -> None:
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


def address(server: str) -> str:
    return f"10.9.{int(server[1:])}.2"


def inside(server: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{server}"]


class Network:
    def __init__(self, servers: list[str], narrow: bool):
        self._cuts: dict[int, list[str]] = {}
        subprocess.run(["mount", "-t", "tmpfs", "run", "/run"], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self._delayed: dict[int, list[str]] = {}
        self._line = DelayLine()
        for device in ("all", DEVICE):  # delayed packets come back on a device that is not their sender's
            Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
        line = [f"link set {DEVICE} mtu 9000 txqueuelen 10000 up", f"route add default dev {DEVICE} table 7"]
        _batch(["ip", "-b", "-"], ["link set lo up", *line])
        for server in servers:
            router = address(server)[:-1] + "1"
            here = [
                f"netns add {server}",
                f"link add {server} mtu 9000 type veth peer name eth0 mtu 9000 netns {server}",
                f"address add {router}/24 dev {server}",
                f"link set {server} up",
            ]
            there = [
                f"address add {address(server)}/24 dev eth0",
                "link set lo up",
                "link set eth0 up",
                f"route add default via {router}",
            ]
            _batch(["ip", "-b", "-"], here)
            _batch([*inside(server), "ip", "-b", "-"], there)
            if narrow:
                _batch([*inside(server), "tc", "-b", "-"], [f"qdisc add dev eth0 root {NARROW}"])

    def cut(self, cut_id: int, near: list[str], far: list[str], direction: str, rule: str) -> None:
        ours, theirs = (",".join(map(address, side)) for side in (near, far))
        ways = {"out": [(ours, theirs)], "in": [(theirs, ours)], "both": [(ours, theirs), (theirs, ours)]}
        self._cuts[cut_id] = [f"ip saddr {{ {a} }} ip daddr {{ {b} }} {rule}" for a, b in ways[direction]]
        self._apply()

    def delay(self, cut_id: int, near: list[str], far: list[str], direction: str, round_trip: float) -> None:
        """One such fault at a time, since there is one line."""
        out, back = [(a, b) for a in near for b in far], [(b, a) for a in near for b in far]
        links = {"out": out, "in": back, "both": out + back}[direction]
        self._line.seconds = round_trip / (2 if direction == "both" else 1)
        self._delayed[cut_id] = [f"iif {a} to {address(b)} table 7" for a, b in links]
        _batch(["ip", "-b", "-"], [f"rule add {rule}" for rule in self._delayed[cut_id]])

    def heal(self, cut_id: int) -> None:
        if rules := self._delayed.pop(cut_id, None):
            _batch(["ip", "-b", "-"], [f"rule del {rule}" for rule in rules])
        if self._cuts.pop(cut_id, None):
            self._apply()

    def _apply(self) -> None:
        rules = [rule for cut in self._cuts.values() for rule in cut]
        chain = ["chain cuts {", "type filter hook forward priority 0", *rules, "}"]
        _batch(["nft", "-f", "-"], ["flush ruleset", "table ip check {", *chain, "}"])
