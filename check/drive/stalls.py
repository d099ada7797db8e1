"""Bouts in which a key's owner stalls for longer than a server holds a request, which is 10 s.

They are for groups that evict nobody so soon.
"""

import time

from .bouts import Bouts
from .faults import Fault
from .network import address

IN_DOUBT_BY_S, EVICTED_BY_S = 11, 14
READ_BACK_S = 2


class Stalls(Bouts):
    def _owner(self) -> str:
        with self.fleet.redis(self.group.roster[0], decode_responses=True) as client:
            host, _ = client.execute_command("SENTINEL", "GET-MASTER-ADDR-BY-NAME", self.group.name)
        return next(server for server in self.group.roster if address(server) == host)

    def _stall_owner(self, seconds: float, others: int = 0) -> Fault:
        owner = self._owner()
        fault = self.inject(
            "pause", [owner, *self.rng.sample(sorted(set(self.group.roster) - {owner}), others)]
        )
        time.sleep(seconds)
        return fault

    def owner_wakes(self) -> None:
        """A second member stalls too, so that even at `committed` nobody takes over."""
        self.undo(self._stall_owner(IN_DOUBT_BY_S, others=1))
        time.sleep(READ_BACK_S)

    def owner_is_evicted(self) -> None:
        self._stall_owner(EVICTED_BY_S)

    def owner_dies(self) -> None:
        stall = self._stall_owner(IN_DOUBT_BY_S)
        self.inject("kill", stall.servers)
        self.undo(stall)
        time.sleep(READ_BACK_S)

    def stall_beside_an_idle_server(self) -> None:
        """A busy server queues a later write behind the doubtful one. An idle member can send both side by side."""
        self.group = next(group for group in self.groups() if group.answer_at == "stable")
        owner = self._owner()
        idle = set(self.group.roster) - {owner}
        for server in idle:
            self.fleet.tell(server, f"idle {EVICTED_BY_S}")
        time.sleep(1)
        self.inject("pause", [owner])
        for server in idle:
            self.fleet.tell(server, f"doubt {self.group.name}")
        time.sleep(EVICTED_BY_S + READ_BACK_S)
