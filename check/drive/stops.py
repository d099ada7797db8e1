"""Bouts in which so many servers are stopped that their group lives on only in what they saved.

They are for fleets in which any two groups have the same roster, or no server in common.
"""

import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from ..plans import Group
from ..record import now
from .bouts import Bouts
from .faults import Fault
from .files import TINY
from .sales import selling

HELD_S = 3  # how long servers that should wait are given to go on instead
ADVICE_S = 10


class Stops(Bouts):
    _may_force: bool | None = (
        None  # in these bouts, whether the operator may give the order that `status` prints
    )

    def _may_need_force(self, group: Group, advice: str) -> bool:
        if self._may_force is None:
            return super()._may_need_force(group, advice)
        return self._may_force and group in self._twins()

    def _twins(self) -> list[Group]:
        return [group for group in self.fleet.groups.values() if group.roster == self.group.roster]

    def _roster(self) -> list[str]:
        return self.rng.sample(self.group.roster, len(self.group.roster))

    @contextmanager
    def _restart(
        self, keepers: Sequence[str], *, lossless: bool, may_force: bool, provable: bool = True
    ) -> Iterator[None]:
        """Says what the documents promise of the faults inside, and undoes them. Keepers come back with their files.

        A restart that is lossless and not provable must keep everything, but may report a possible loss.
        """
        began, self._may_force = now(), may_force
        groups = [group for group in self._twins() if group.name != TINY]
        with ExitStack() as sales:
            for group in groups if self.fleet.plan.cache else ():
                sales.enter_context(selling(self.fleet, self.record, group, self._roster()[0]))
            time.sleep(0.5)
            yield
            self._undo_all()
            self.operator.settle()
        self._may_force = None
        for group in groups:
            self.record.write(
                "restart", group=group.name, began=began, keepers=keepers, lossless=lossless, provable=provable
            )

    def _signal(self, servers: Sequence[str]) -> list[Fault]:
        """At one moment, within a view change of each other, or with time for views between."""
        gap, faults = self.rng.choice((0, 0.02, 0.3)), []
        for server in servers:
            faults.append(self.inject("stop", [server]))
            time.sleep(self.rng.random() * gap)
        return faults

    def _await_exits(self, faults: list[Fault]) -> list[Fault]:
        for fault in faults:
            for server in fault.servers:
                self.injector.await_exit(self.fleet.servers[server], server, fault)
        return faults

    def _stop(self, servers: Sequence[str]) -> list[Fault]:
        return self._await_exits(self._signal(servers))

    @contextmanager
    def _apart(self) -> Iterator[None]:
        """No member reaches another, so the last view is the whole roster, and its last sends are in doubt."""
        frozen = self.inject("pause", self._roster())
        cuts = [self.inject("cut", [server]) for server in self.group.roster[1:]]
        self.undo(frozen)
        yield
        for cut in cuts:
            self.undo(cut)

    def _stop_apart(self, servers: Sequence[str]) -> list[Fault]:
        with self._apart():
            return self._stop(servers)

    def _start(self, faults: Sequence[Fault]) -> None:
        for fault in self.rng.sample(faults, len(faults)):
            self.undo(fault, "kept")
            time.sleep(self.rng.random() ** 4)
        self.operator.await_applications([server for fault in faults for server in fault.servers])

    def _damage(self, server: str, how: str) -> None:
        harmed = self.fleet.disks.damage_saves(server, how, self.rng)
        self.record.write("probe", name="stops-leave-files", ok=harmed > 0, detail=f"{server}: to be {how}")

    def _force_as_advised(self, gone: Sequence[str] = ()) -> None:
        """Until then the groups must wait."""
        time.sleep(HELD_S)
        for group in self._twins():
            early = [server for server in group.roster if self.fleet.view_size(server, group)]
            self.record.write(
                "probe", name="saved-states-wait", ok=not early, detail=f"{group.name} at {early}"
            )
            deadline, forced = time.monotonic() + ADVICE_S, False
            while not forced and time.monotonic() < deadline:
                forced = self.operator.force_if_due(group, gone)
            detail = "" if forced else self.fleet.command("status", group.name).stdout
            self.record.write("probe", name="force-is-advised", ok=forced, detail=detail)

    def stop_all(self) -> None:
        with self._restart(self.group.roster, lossless=True, may_force=False):
            self._start(self.rng.choice((self._stop, self._stop, self._stop_apart))(self._roster()))

    def stop_majority(self) -> None:
        with self._restart(self.group.roster, lossless=True, may_force=False):
            self._start(self._stop(self.pick(len(self.group.roster) // 2 + 1)))

    def stop_twice(self) -> None:
        """Some or all are stopped again, while they load their files, wait for the rest, or have just resumed."""
        with self._restart(self.group.roster, lossless=True, may_force=False):
            stops = self._stop(self._roster())
            early = self.rng.sample(stops, self.rng.randint(1, len(stops)))
            self._start(early)
            self.hold()
            self._stop([fault.servers[0] for fault in early])
            self._start(list(self.injector.in_force))

    def stop_on_full_disks(self) -> None:
        """Nobody can save, and nobody can go on. So all must stay until there is room."""
        with self._restart(self.group.roster, lossless=True, may_force=False):
            self.fleet.disks.fill()
            with self._apart():
                stops = self._signal(self._roster())
                time.sleep(2 * HELD_S)
                gone = [
                    server for server in self.group.roster if self.fleet.servers[server].poll() is not None
                ]
                self.record.write("probe", name="stays-until-saved", ok=not gone, detail=f"{gone} exited")
                self.fleet.disks.free()
                self._await_exits(stops)
            self._start(stops)

    def crash_then_stop(self) -> None:
        """One server dies as the rest are stopped, or hangs and is killed once they have gone."""
        victim, *keepers = self._roster()
        with self._restart(keepers, lossless=True, may_force=False):
            fault = self.inject(self.rng.choice(("kill", "vanish", "pause")), [victim])
            self._stop(keepers)
            if fault.kind == "pause":
                self.inject("kill", [victim])
                self.undo(fault)
            self._start(list(self.injector.in_force))

    def stop_then_crash(self) -> None:
        """They stop one by one, and the last is killed instead. That leaves half of a view of two."""
        victim, *keepers = self._roster()
        with self._restart(keepers, lossless=True, may_force=True, provable=False):
            stops = [self._stop([server])[0] for server in keepers]
            self._start([*stops, self.inject("kill", [victim])])

    def _stop_and_damage(self, victim: str, how: str) -> None:
        """If they can talk, their leaves shrink the view, and the victim may be half of the last one."""
        keepers, apart = [server for server in self.group.roster if server != victim], self.rng.random() < 0.5
        with self._restart(keepers, lossless=apart, may_force=not apart):
            stops = (self._stop_apart if apart else self._stop)(self._roster())
            self._damage(victim, how)
            self._start(stops)

    def saved_file_deleted(self) -> None:
        self._stop_and_damage(self._roster()[0], "deleted")

    def saved_file_damaged(self) -> None:
        self._stop_and_damage(self._roster()[0], self.rng.choice(("truncated", "flipped")))

    def saved_file_old(self) -> None:
        """One server comes back with what it saved at an earlier stop. That has its vote, in a view long past."""
        victim = self._roster()[0]
        with self._restart(self.group.roster, lossless=True, may_force=False):
            stops = self._stop_apart(self._roster())
            self.fleet.disks.keep_copies("recent")
            self._start(stops)
        self._stop_and_damage(victim, "old")

    def saved_files_lost(self) -> None:
        """All but one, or all, lose what they saved. Then something may be lost, but not in silence."""
        keepers = self._roster()[: self.rng.choice((0, 1, 1))]
        with self._restart(keepers, lossless=False, may_force=True):
            stops = self._stop(self._roster())
            for server in sorted(set(self.group.roster) - set(keepers)):
                self._damage(server, self.rng.choice(("deleted", "truncated", "flipped")))
            self._start(stops)

    def crash_after_resuming(self) -> None:
        """What was saved is out of date once the group has run again, and must not pass for all there was."""
        with self._restart(self.group.roster, lossless=True, may_force=False):
            stops = self._stop(self._roster())
            self.fleet.disks.keep_copies("recent")
            self._start(stops)
        with self._restart([], lossless=False, may_force=True):
            crash = self.inject("kill", self._roster())
            self._await_exits([crash])
            self._damage(crash.servers[0], "old")
            self._start([crash])

    def stop_beside_a_silent_server(self) -> None:
        """A server of another group is down, and for all they know the group has gone on there."""
        outsider = self.rng.choice([s for s in self.fleet.plan.servers if s not in self.group.roster])
        with self._restart(self.group.roster, lossless=True, may_force=True):
            silence = self.inject("kill", [outsider])
            self._start(self._stop(self._roster()))
            self._force_as_advised()
            self._start([silence])

    def stop_and_lose_a_server(self) -> None:
        """It is called gone, and is erased before it runs again."""
        lost, *keepers = self._roster()
        with self._restart(keepers, lossless=True, may_force=True, provable=False):
            gone, *stops = self._stop_apart([lost, *keepers])
            self._start(stops)
            self._force_as_advised([lost])
            self.undo(gone, "empty")

    def storm_of_stops(self) -> None:
        """Stops and crashes that overlap each other's recoveries."""
        with self._restart([], lossless=False, may_force=True):
            for _ in range(self.rng.randint(3, 6)):
                for server in self.pick(self.rng.randint(1, len(self.group.roster))):
                    self.inject(self.rng.choice(("stop", "stop", "stop", "kill")), [server])
                down = list(self.injector.in_force)
                self._start(self.rng.sample(down, self.rng.randint(1, len(down))))
                time.sleep(self.rng.random() * 1.5)
            self._start(list(self.injector.in_force))
