"""Single faults, how each is undone, and the record of both."""

import itertools
import signal
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field

from ..record import Record, now
from .fleet import Fleet
from .network import FORWARDING, Network

EXIT_S = 30
# What the history format calls the faults that it has no word for.
AS_RECORDED = {"leave": "stop", "kill-client": "stop", "slow-link": "slow", "stall": "slow"}
AS_RECORDED |= {"lossy": "slow", "slow-disk": "slow"}
BREATH_S = 0.002  # how long a stalled server runs between its stalls


@dataclass
class Fault:
    id: int
    kind: str
    servers: list[str]
    over: threading.Event = field(default_factory=threading.Event)


def _stall(process: subprocess.Popen, seconds: float, over: threading.Event) -> None:
    while not over.is_set():
        process.send_signal(signal.SIGSTOP)
        over.wait(seconds)
        process.send_signal(signal.SIGCONT)
        time.sleep(BREATH_S)


class Injector:
    """A line's `t` is just after the deed, and its `began` just before."""

    def __init__(self, fleet: Fleet, network: Network, record: Record):
        self._fleet, self._network, self._record = fleet, network, record
        self._ids = itertools.count(1)
        self.in_force: list[Fault] = []
        self._hit: set[str] = set()

    def has_missed_a_group(self) -> bool:
        """Whether there have been faults, and some group has had none on its own servers."""
        return bool(self._hit) and any(self._hit.isdisjoint(g.roster) for g in self._fleet.plan.groups)

    def inject(self, kind: str, servers: list[str], *, far=None, direction="both", delay=0.0, **notes):
        fleet, fault, began = self._fleet, Fault(next(self._ids), kind, servers), now()
        if kind in ("cut", "vanish", *FORWARDING):
            far = far or [server for server in fleet.plan.servers if server not in servers]
            self._network.cut(fault.id, servers, far, direction, FORWARDING.get(kind, "drop"))
            notes |= {"from": far, "direction": direction}
        elif kind == "lossy":
            far = [server for server in fleet.plan.servers if server not in servers]
            self._network.cut(fault.id, servers, far, direction, f"numgen random mod 100 < {notes['percent']} drop")
        elif kind == "slow-link":
            self._network.delay(fault.id, servers, far, direction, delay)
            notes |= {"far": far, "direction": direction, "delay": delay}
        for server in servers:
            match kind:
                case "kill" | "vanish":
                    fleet.servers[server].kill()
                case "stop":
                    fleet.servers[server].terminate()
                case "pause":
                    fleet.servers[server].send_signal(signal.SIGSTOP)
                case "stall":
                    threading.Thread(target=_stall, args=(fleet.servers[server], delay, fault.over)).start()
                case "slow":
                    fleet.tell(server, f"delay {delay}" + (f" in {notes['only']}" if "only" in notes else ""))
                case "slow-disk":
                    fleet.disks.slow(server, delay)
                case "leave":
                    fleet.tell(server, "leave")
                case "kill-client":
                    fleet.clients[server].kill()
        do = AS_RECORDED.get(kind, kind)
        self._record.write("fault", id=fault.id, do=do, kind=kind, servers=servers, began=began, **notes)
        self.in_force.append(fault)
        self._hit.update(servers)
        return fault

    def undo(self, fault: Fault, disks: dict[str, str]) -> None:
        fleet, began, places = self._fleet, now(), {}
        self._network.heal(fault.id)
        fault.over.set()
        for server in fault.servers:
            match fault.kind:
                case "kill" | "vanish" | "stop":
                    self.await_exit(fleet.servers[server], server, fault)
                    if not fleet.plan.cache:
                        with suppress(subprocess.TimeoutExpired):  # one that never connected dials on
                            fleet.clients[server].wait(EXIT_S if fault.kind == "stop" else 0.3)
                        fleet.start_client(server)
                    places[server] = fleet.start_server(server, disks[server])
                case "pause":
                    fleet.servers[server].send_signal(signal.SIGCONT)
                case "slow":
                    fleet.tell(server, "delay 0")
                case "slow-disk":
                    fleet.disks.slow(server, 0)
                case "leave" | "kill-client":
                    self.await_exit(fleet.clients[server], server, fault)
                    places[server] = fleet.disks.places(server)
                    fleet.start_client(server)
        do = AS_RECORDED.get(fault.kind, fault.kind)
        self._record.write(
            "undo", id=fault.id, do=do, servers=fault.servers, began=began, disks=disks, places=places
        )
        self.in_force.remove(fault)

    def await_exit(self, process: subprocess.Popen, server: str, fault: Fault) -> None:
        try:
            status = process.wait(EXIT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            status = f"still running after {EXIT_S} s"
        expected = (0,) if fault.kind in ("stop", "leave") else (0, -signal.SIGKILL)
        ok = status in expected
        self._record.write("probe", name="exits", ok=ok, detail=f"{server}, {fault.kind}: {status}")
