"""Bouts in which a durable group lives on only in its servers' logs.

They are for the same kind of fleet as the stops are. A cut here leaves the kernel's cache alone, so it tests what a
server writes before it speaks, and not whether it syncs that.
"""

import time
from collections.abc import Sequence

from .faults import Fault
from .stops import Stops

SERVES_WITHIN_S = 5


class PowerCuts(Stops):
    def _cut(self, servers: Sequence[str]) -> list[Fault]:
        """At one moment, within a view change of each other, or with time for views between."""
        gap, faults = self.rng.choice((0, 0, 0.02, 0.5)), []
        for server in servers:
            faults.append(self.inject(self.rng.choice(("kill", "vanish")), [server]))
            time.sleep(self.rng.random() * gap)
        return self._await_exits(faults)

    def _cut_together(self, servers: list[str]) -> list[Fault]:
        """The last view is then the whole roster."""
        frozen = self.inject("pause", servers)
        faults = self._await_exits([self.inject("kill", [server]) for server in servers])
        self.undo(frozen)
        return faults

    def _expect_service(self, servers: Sequence[str]) -> None:
        deadline = time.monotonic() + SERVES_WITHIN_S
        while not (ok := all(self.fleet.view_size(s, g) for s in servers for g in self._twins())):
            if time.monotonic() > deadline:
                break
            time.sleep(0.05)
        detail = "" if ok else self.fleet.command("status", self.group.name).stdout
        self.record.write("probe", name="resumes-in-time", ok=ok, detail=detail)

    def cut_all(self) -> None:
        with self._restart(self.group.roster, lossless=True, may_force=False):
            self._start(self.rng.choice((self._cut, self._cut_together))(self._roster()))
            self._expect_service(self.group.roster)

    def cut_majority(self) -> None:
        with self._restart(self.group.roster, lossless=True, may_force=False):
            self._start(self._cut(self.pick(len(self.group.roster) // 2 + 1)))
            self._expect_service(self.group.roster)

    def storm_of_cuts(self) -> None:
        """Cuts and stops that overlap each other's recoveries."""
        with self._restart(self.group.roster, lossless=True, may_force=False):
            for _ in range(self.rng.randint(3, 6)):
                for server in self.pick(self.rng.randint(1, len(self.group.roster))):
                    self.inject(self.rng.choice(("kill", "kill", "vanish", "stop")), [server])
                down = list(self.injector.in_force)
                self._start(self.rng.sample(down, self.rng.randint(1, len(down))))
                time.sleep(self.rng.random() * 1.5)
            self._start(list(self.injector.in_force))

    def cut_and_empty_a_disk(self) -> None:
        roster = self._roster()
        with self._restart(roster[1:], lossless=True, may_force=False):
            victim, *others = self._cut_together(roster)
            self.undo(victim, "empty")
            self._start(others)

    def cut_and_damage_a_log(self) -> None:
        roster = self._roster()
        with self._restart(roster[1:], lossless=True, may_force=False):
            faults = self._cut(self._roster())
            self._damage(roster[0], self.rng.choice(("deleted", "truncated", "flipped")))
            self._start(faults)

    def cut_and_restore_a_disk(self) -> None:
        """The copy is of the very view that is cut, and looks as sound as the other disks."""
        roster = self._roster()
        with self._restart(roster[1:], lossless=True, may_force=False):
            frozen = self.inject("pause", roster)
            self.fleet.disks.keep_copies("recent")
            self.undo(frozen)
            time.sleep(1)
            victim, *others = self._cut_together(roster)
            self.undo(victim, "recent")
            self._start(others)

    def cut_beside_a_silent_server(self) -> None:
        """Unlike a group that was only saved, it does not wait for the whole fleet."""
        outsider = self.rng.choice([s for s in self.fleet.plan.servers if s not in self.group.roster])
        with self._restart(self.group.roster, lossless=True, may_force=False):
            silence = self.inject("kill", [outsider])
            self._start(self._cut_together(self._roster()))
            self._expect_service(self.group.roster)
            self._start([silence])

    def cut_and_lose_a_server(self) -> None:
        """Four disks of five go on by themselves. Two of three must wait for an operator's word."""
        lost, *keepers = self._roster()
        are_few = len(keepers) == 2
        with self._restart(keepers, lossless=True, may_force=are_few, provable=not are_few):
            gone, *others = self._cut_together([lost, *keepers])
            self._start(others)
            if are_few:
                self._force_as_advised([lost])
            else:
                self._expect_service(keepers)
            self.undo(gone, "empty")
