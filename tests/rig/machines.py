"""A network namespace for each server. The script's own namespace routes between them, and can cut or slow any path."""

import fcntl
import os
import queue
import struct
from collections.abc import Iterable

from .play import sh
from .waits import now, sleep, spawn

# A server is a letter or a word, or a number n, which stands for the name sn.
Name = str | int
# A string is a list of letters.
Names = Iterable[Name] | int

_TUNSETIFF, _TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
_ROUTER = """mount -t tmpfs none /run; echo 1 >/proc/sys/net/ipv4/ip_forward
nft 'table ip rig { set cut { type ipv4_addr . ipv4_addr; };
  chain arriving { type filter hook prerouting priority 0; ip saddr . ip daddr @cut drop; };
  chain leaving { type filter hook output priority 0; ip saddr . ip daddr @cut drop; }; }'"""


def each(names: Names) -> list[Name]:
    return [names] if isinstance(names, int) else list(names)


class Machines:
    def __init__(self) -> None:
        self.ip: dict[Name, str] = {}
        self._tunnels = 10
        sh(_ROUTER)

    def add(self, name: Name) -> str:
        if name not in self.ip:
            self.ip[name] = f"10.7.{len(self.ip)}.2"
            self._plug_in(name)
        return self.ip[name]

    def reboot(self, name: Name) -> None:
        """Its kernel forgets every connection, as at a power cut."""
        sh(f"ip link del to-{name}; ip netns del n{name}")
        self._plug_in(name)

    def _router(self, name: Name) -> str:
        return self.ip[name].removesuffix("2") + "1"

    def _plug_in(self, name: Name) -> None:
        # Neighbours are fixed, since all of a kernel's namespaces share one small table of those that are learnt.
        ip, router, near, far = self.ip[name], self._router(name), "02:00:00:00:00:01", "02:00:00:00:00:02"
        sh(f"""ip netns add n{name}
            printf '%s\\n' 'link add to-{name} address {near} type veth peer name eth0 address {far} netns n{name}' \\
              'addr add {router}/24 dev to-{name}' 'link set to-{name} up' 'neigh add {ip} lladdr {far} dev to-{name}' | ip -batch -
            printf '%s\\n' 'link set lo up' 'addr add {ip}/24 dev eth0' 'link set eth0 up' \\
              'neigh add {router} lladdr {near} dev eth0' 'route add 10.7.0.0/16 via {router}' | ip -n n{name} -batch -""")

    def enter(self, name: Name) -> list[str]:
        return ["nsenter", f"--net=/run/netns/n{name}"]

    def sh(self, name: Name, command: str) -> str:
        return sh(" ".join([*self.enter(name), command]))

    def cut(self, these: Names, those: Names | None = None) -> None:
        """Drops every packet between these and those, which by default are all the others. Clients still reach both."""
        self._change("add", self._paths(these, those))

    def cut_from_clients(self, name: Name) -> None:
        self._change("add", [(self.ip[name], self._router(name))])

    def heal(self, these: Names | None = None, those: Names | None = None) -> None:
        """By default, every cut."""
        if these is None:
            sh("nft flush set ip rig cut")
        else:
            self._change("delete", self._paths(these, those))

    def _paths(self, these: Names, those: Names | None) -> list[tuple[str, str]]:
        others = [it for it in self.ip if it not in each(these)] if those is None else each(those)
        return [(self.ip[one], self.ip[other]) for one in each(these) for other in others]

    def _change(self, verb: str, paths: list[tuple[str, str]]) -> None:
        pairs = ", ".join(f"{one} . {other}, {other} . {one}" for one, other in paths)
        sh(f"nft '{verb} element ip rig cut {{ {pairs} }}'")

    def lose(self, names: Names, percent: int) -> None:
        """From now on, just these lose so many of the packets between them and other servers."""
        for name in self.ip:
            self.sh(name, "ip link set eth0 gso_max_segs 1")  # or a whole burst would be lost at once
        pairs = {pair for one in each(names) for other in self.ip for pair in ((one, other), (other, one))}
        drop = f"numgen random mod 100 < {percent} drop"
        rules = "".join(f"ip saddr {self.ip[one]} ip daddr {self.ip[other]} {drop}; " for one, other in pairs)
        sh(f"nft 'add table ip loss; flush table ip loss; table ip loss {{ chain c {{ type filter hook forward priority 0; {rules}}}; }}'")

    def throttle(self, name: Name, bucket: str) -> None:
        """Limits its link, each way. `bucket` has the parameters of tc-tbf."""
        sh(f"tc qdisc add dev to-{name} root tbf {bucket}; tc -n n{name} qdisc add dev eth0 root tbf {bucket}")

    def bytes_sent_to(self, name: Name) -> int:
        """Since its link was throttled."""
        return int(sh(f"tc -s qdisc show dev to-{name}").split("Sent ")[1].split()[0])

    def use_congestion_control(self, algorithm: str) -> None:
        for name in self.ip:
            sh(f"ip -n n{name} route change 10.7.0.0/16 via {self._router(name)} congctl {algorithm}")

    def delay(self, one: Name, other: Name, round_trip: float) -> None:
        """Packets between these two now go through a tunnel that holds each for half of `round_trip`. None is lost."""
        self._tunnels = number = self._tunnels + 1
        tunnel, held = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue[tuple[float, bytes]]()
        fcntl.ioctl(tunnel, _TUNSETIFF, struct.pack("16sH", b"t%d" % number, _TUN_WITHOUT_HEADERS))

        def take() -> None:
            while True:
                packet = os.read(tunnel, 65536)
                held.put((now() + round_trip / 2, packet))

        def give() -> None:
            while True:
                due, packet = held.get()
                sleep(max(0, due - now()))
                os.write(tunnel, packet)

        spawn(take)
        spawn(give)
        sh(f"""for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done
            ip link set t{number} up txqueuelen 10000; ip route add default dev t{number} table {number}
            ip rule add iif to-{one} to {self.ip[other]} table {number}
            ip rule add iif to-{other} to {self.ip[one]} table {number}""")
