"""Bouts of a fleet as it is deployed: in zones, on paths that lose packets, and on disks that are sometimes slow."""

import time

from ..plans import zone
from .power_cuts import PowerCuts

LOSSY_S, SLOW_S = 4, 2


class Zones(PowerCuts):
    def lose_zone(self) -> None:
        """No group has its majority in one."""
        servers = self.fleet.plan.servers
        lost = zone(self.rng.choice(servers))
        kind = self.rng.choice(("cut", "vanish", "pause"))
        fault = self.inject(kind, [server for server in servers if zone(server) == lost])
        self.hold()
        self.undo(fault, "kept")

    def _lose_packets(self, servers: list[str]) -> None:
        self.inject("lossy", servers, percent=self.rng.choice((1, 5, 20)))
        time.sleep(LOSSY_S)
        if kind := self.rng.choice((None, "kill", "pause")):  # a flush then meets datagrams
            self.inject(kind, self.pick(1, kind))
            self.hold()

    def lossy_member(self) -> None:
        self._lose_packets(self.pick(1))

    def lossy_zone(self) -> None:
        servers = self.fleet.plan.servers
        lossy = zone(self.rng.choice(servers))
        self._lose_packets([server for server in servers if zone(server) == lossy])

    def slow_disks(self) -> None:
        self.inject("slow-disk", self.pick(), delay=self.rng.choice((0.02, 0.15, 0.8)))
        time.sleep(SLOW_S)

    def cut_beside_slow_disks(self) -> None:
        """In a view of five or more, sends are stable that those disks have yet to sync."""
        with self._restart(self.group.roster, lossless=True, may_force=False):
            self.slow_disks()
            slow = list(self.injector.in_force)
            down = self._cut_together(self.fleet.plan.servers)
            for fault in slow:
                self.undo(fault)
            self._start(down)
