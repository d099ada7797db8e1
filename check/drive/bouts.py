"""Bouts: short stories of faults. Each starts from a whole fleet, and is undone before the next."""

import random
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import redis

from ..clients.buyer import COLD_LIFE
from ..clients.member import BALLAST_PARTS
from ..plans import MISFORCED, Group
from ..record import Record, now
from ..routes import Routes
from . import gauges
from .faults import Fault, Injector
from .files import TINY
from .fleet import Fleet
from .losses import Losses
from .network import FORWARDING
from .operator import Operator
from .starvation import Starvation

DEADLY = ("kill", "vanish", "stop")
PAST_THE_DEADLINE_S = 6
OVERLOAD_S = 4
STRAGGLE_S = 4  # short of the 5 s after which the audit expects a new view, however patient the group
BRIEF_PAUSE_S = 0.15
STARTING_S = 4.5  # servers are more patient with one that they have only just heard of
JOIN_S = 30
# Each is half as much again as the larger budget.
FLOOD_MESSAGES, HEAVY_SNAPSHOT_PARTS = 48, 192


class Bouts:
    def __init__(
        self, fleet: Fleet, injector: Injector, operator: Operator, record: Record, rng: random.Random
    ):
        self.fleet, self.injector, self.record, self.rng = fleet, injector, record, rng
        self.operator, operator.forgotten, operator.movers = operator, self._forgotten, self._movers
        operator.may_need_force = self._may_need_force
        self.spared: set[str] = set()  # never killed, so that they live long enough to show a creep
        self.long_share = 0.0
        self.group: Group = fleet.plan.groups[0]
        self._emptied: set[str] = set()
        self._rolled_back: set[str] = set()
        self._copied: set[str] = set()
        self._troubled: set[str] = set()
        self._losses = Losses()
        self._restarted: dict[str, int] = {}  # when each last was
        self._before = dict(fleet.groups)
        self._routes = Routes(fleet.folder)

    def bouts(self) -> list:
        bouts = [self.kill, self.stop, self.vanish, self.pause, self.isolate, self.one_way, self.partial]
        bouts += [self.split, self.crash_in_flush, self.lose_majority, self.force, self.storm]
        bouts += [self.slow_link, self.overload]
        if self.fleet.plan.padding:
            bouts += [self.change_route, self.kill, self.pause, self.partial, *[self.crash_in_flush] * 2]
        if self.fleet.plan.cache:
            bouts += [self.restart_while_halted, self.break_forwarding]
            bouts += [self.overload_past_a_deadline] * bool(self.long_share)
        else:
            bouts += [self.slow_client, self.lose_client, self.flood, self.squeeze]
            bouts += [self.stuck_group] * (len(self.fleet.plan.groups) > 1)
            bouts += [self.slow_survivor] * len(self._trios())
            bouts += [self.dead_path, self.join_past_dead_path, self.hiccup, self.lose_half]
        return bouts + ([] if self.spared else [self.blackout])

    def deck(self) -> list:
        bouts = [getattr(self, name) for name in self.fleet.plan.bouts] or self.bouts()
        bouts = [bout for bout in bouts if bout.__name__ not in self.fleet.plan.without]
        return self.rng.sample(bouts, len(bouts))

    def play(self, bout) -> None:
        groups = [g for g in self.groups() if len(g.roster) > 2]
        self.group = self.rng.choice((self._trios() if bout == self.slow_survivor else []) or groups)
        self._emptied, self._rolled_back, self._copied, self._troubled = set(), set(), set(), set()
        self._losses = Losses()
        self._before = dict(self.fleet.groups)
        if self.fleet.plan.padding:
            self._await_route("heavy")
        self.record.write("bout", name=bout.__name__, group=self.group.name)
        bout()
        self._undo_all()

    def groups(self) -> list[Group]:
        """Those that a bout may aim at, as they now are."""
        return [group for group in self.fleet.groups.values() if group.name not in (TINY, MISFORCED)]

    def inject(self, kind: str, servers: list[str], **how) -> Fault:
        self._troubled.update(servers, how.get("far", ()))
        if kind in DEADLY:
            self._losses.crash(servers)
        began = time.monotonic()
        fault = self.injector.inject(kind, servers, **how)
        self._losses.note_fault(kind, servers, time.monotonic() - began)
        return fault

    def _forgotten(self) -> list[Group]:
        """The groups that may wait for an order: this bout hit all their servers, and took half their notes."""
        # Where rosters change, an old disk may be from before its server was in the group.
        lost = self._emptied | (self._rolled_back if self.fleet.plan.operated else set())

        def forgotten(before: set[str], wanted: set[str]) -> bool:
            enough = 2 * len(lost & before) >= len(before) if before == wanted else lost & (before | wanted)
            return bool(enough) and (before <= self._troubled or wanted <= self._troubled)

        groups = self.fleet.groups.values()
        return [g for g in groups if forgotten(set(self._before[g.name].roster), set(g.roster))]

    def _may_need_force(self, group: Group, advice: str) -> bool:
        before, wanted = set(self._before[group.name].roster), set(group.roster)
        noteless = set(self.fleet.disks.noteless(before | wanted, group.name))
        noteless |= self._copied & (before | wanted)  # a copied note may have missed a move
        return self._losses.may_need_force(before, wanted, noteless, self.fleet.newest_view(group), advice)

    def _movers(self, group: Group) -> set[str]:
        """The servers that this bout took off the roster or put on it. A loss may leave either off the roster."""
        return set(self._before[group.name].roster) ^ set(group.roster)

    def _await_route(self, wanted: str) -> None:
        """Until most senders take it, but only for a while: the judges count the faults that did meet it."""
        deadline = time.monotonic() + 5
        while self._routes.usual(self.group) != wanted and time.monotonic() < deadline:
            time.sleep(0.005)

    def _await_size(self, server: str, size: int, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while self.fleet.view_size(server, self.group) != size and time.monotonic() < deadline:
            time.sleep(0.05)

    def _drain(self) -> None:
        """Stops the load until every send is answered, so that nothing is left of an earlier bout's flood."""
        waiting = self.fleet.drain()
        self.record.write("probe", name="drains", ok=not waiting, detail=f"no answers at {waiting}")

    def _tell_all(self, order: str) -> None:
        for server in self.fleet.plan.servers:
            self.fleet.tell(server, order)

    @contextmanager
    def _watched(self, kind: str, servers: list[str], **how) -> Iterator[dict]:
        """A fault during which, and as it ends, only a starved machine excuses a bystander's eviction."""
        began, notes = now(), {"group": self.group.name}
        with Starvation(self.fleet) as seen:
            fault = self.inject(kind, servers, **how)
            yield notes
            self.undo(fault)
            time.sleep(1)
        notes |= {"server_waited": seen.server_waited, "client_saturated": seen.client_saturated}
        notes["starved"] = seen.spells
        self.record.write("watch", id=fault.id, began=began, **notes)

    def _by_age(self) -> list[str]:
        """The group's servers, as often in any order as oldest first. The oldest are its coordinator and shared roots."""
        servers = self.pick(len(self.group.roster))
        if self.rng.random() < 0.5:
            with suppress(redis.RedisError):
                (line,) = (g for g in self.fleet.sidecar_groups(servers[0]) if g["name"] == self.group.name)
                members = [member.partition("/")[0] for member in line["members"]]
                servers.sort(key=lambda server: [*members, server].index(server))
        return servers

    def _far_from(self, near: str) -> list[str]:
        """Some servers that it can do without, and still have direct paths to a majority."""
        most = (len(self.group.roster) - 1) // 2
        return [server for server in self._by_age() if server != near][: self.rng.randint(1, most)]

    def _trios(self) -> list[Group]:
        return [group for group in self.groups() if len(group.roster) == 3]

    def _undo_all(self) -> None:
        while self.injector.in_force:
            self.undo(self.rng.choice(self.injector.in_force))
            time.sleep(self.rng.random() * 0.1)

    def undo(self, fault: Fault, disk: str | None = None) -> None:
        restarted = fault.servers if fault.kind in DEADLY else []
        disks = {server: disk or self._disk(server) for server in restarted}
        self._emptied.update(server for server in disks if disks[server] == "empty")
        self._rolled_back.update(server for server in disks if disks[server] == "old")
        self._copied.update(server for server in disks if disks[server] in ("old", "recent"))
        self._losses.replaced.update(server for server in disks if disks[server] != "kept")
        self._losses.mended = True
        self._restarted |= dict.fromkeys(restarted, now())
        self.injector.undo(fault, disks)

    def _disk(self, server: str) -> str:
        """Any disk, short of leaving a whole roster with empty ones: the bouts that do so say so."""
        # A durable group allows for only one old disk that it cannot recognise.
        old = "kept" if self.group.durable and not self.fleet.disks.has_birth_times(server) else "old"
        disk = self.rng.choice(("kept", old, "empty"))
        if disk == "empty":
            if any(self._emptied | {server} >= set(group.roster) for group in self.fleet.groups.values()):
                return old
            self._emptied.add(server)
        return disk

    def pick(self, count: int | None = None, kind: str = "cut") -> list[str]:
        """That many of the group's servers that no fault holds; by default, some minority."""
        count = count or self.rng.choice((1, self.rng.randint(1, (len(self.group.roster) - 1) // 2)))
        held = {s for fault in self.injector.in_force if fault.kind != "cut" for s in fault.servers}
        free = sorted(set(self.group.roster) - held - (self.spared if kind in DEADLY else set()))
        return self.rng.sample(free, min(count, len(free)))

    def hold(self) -> None:
        """Often for about `evict_after`, where the races are; sometimes past the five-second promises."""
        long = self.rng.random() < self.long_share
        brief = self.rng.choice(
            (self.rng.uniform(0, 0.4), self.rng.uniform(0.4, 0.8), self.rng.uniform(0.8, 2))
        )
        time.sleep(PAST_THE_DEADLINE_S if long else brief)

    def _alone(self, kind: str, **how) -> None:
        self.inject(kind, self.pick(kind=kind), alone=True, **how)
        self.hold()

    def kill(self) -> None:
        self._alone("kill")

    def stop(self) -> None:
        self._alone("stop")

    def vanish(self) -> None:
        self._alone("vanish")

    def pause(self) -> None:
        self._alone("pause")

    def one_way(self) -> None:
        self._alone("cut", direction=self.rng.choice(("in", "out")))

    def break_forwarding(self) -> None:
        """The owner lives and the view goes on, but requests to it, or their replies, are lost."""
        kind, direction = self.rng.choice(list(FORWARDING)), self.rng.choice(("both", "in", "out"))
        near, roster = self.pick(kind=kind), self.group.roster
        # Silence on every path would only be a cut. It spares just enough members for the view to go on.
        spared = [server for server in roster if server not in near][(len(roster) - 1) // 2 :]
        spared *= kind == "silence-forwarding"
        far = [server for server in self.fleet.plan.servers if server not in near + spared]
        with self._watched(kind, near, far=far, direction=direction, alone=True):
            self.hold()

    def isolate(self) -> None:
        self.inject("cut", self.pick(1), alone=True)
        time.sleep(PAST_THE_DEADLINE_S)

    def partial(self) -> None:
        near, *far = self.pick(self.rng.randint(2, len(self.group.roster) - 1))
        self.inject("cut", [near], far=far, direction=self.rng.choice(("both", "in", "out")))
        self.hold()

    def slow_link(self) -> None:
        """A round trip of well over 300 ms, and no loss. In a large view on three links, since it uses few."""
        near, *far = self.pick(4 if len(self.group.roster) > 9 else 2)
        how = {
            "direction": self.rng.choice(("both", "in", "out")),
            "delay": self.rng.choice((0.4, 0.45, 0.8)),
        }
        with self._watched("slow-link", [near], far=far, broken=True, **how):
            time.sleep(PAST_THE_DEADLINE_S)

    def dead_path(self) -> None:
        """A partial cut that leaves everyone direct paths to a majority, and outlasts any default patience."""
        self._drain()
        self._tell_all("go")
        (near,), direction = self.pick(1), self.rng.choice(("both", "in", "out"))
        with self._watched("cut", [near], far=self._far_from(near), direction=direction) as notes:
            time.sleep(PAST_THE_DEADLINE_S - 1)
            notes["said"] = self.fleet.command("status", self.group.name).stdout
            time.sleep(1)

    def join_past_dead_path(self) -> None:
        """A server restarts behind such a cut, which heals only once it is back in the view."""
        (joiner,), direction = self.pick(1, "kill"), self.rng.choice(("both", "in", "out"))
        far, name = self._far_from(joiner), self.group.name
        dead = self.inject("kill", [joiner])
        self.inject("cut", [joiner], far=far, direction=direction, joiner=name)
        time.sleep(self.rng.random())
        self.undo(dead)
        self._await_size(joiner, len(self.group.roster), JOIN_S)
        time.sleep(2)  # for its client to read that view

    def join_beside_a_pause(self) -> None:
        """A cache server restarts in a rush of overwrites, while its likely donor is briefly paused.

        So the donor is behind when it is asked for its snapshot. Donors are among the youngest members.
        """
        mortal = (server for server in self.group.roster if server not in self.spared)
        joiner, *_, donor = sorted(mortal, key=lambda server: self._restarted.get(server, 0))
        dead = self.inject("kill", [joiner])
        self._await_size(donor, len(self.group.roster) - 1, 2)
        for server in set(self.fleet.plan.servers) - {joiner, donor}:
            self.fleet.tell(server, f"overwrite {self.group.name} 0.3")
        time.sleep(0.1)
        paused = self.inject("pause", [donor])
        self.undo(dead, "kept")
        time.sleep(0.1)
        self.undo(paused)
        self._await_size(joiner, len(self.group.roster), JOIN_S)
        time.sleep(COLD_LIFE[2][1])  # so that the keys are read while the joiner owns its share

    def hiccup(self) -> None:
        self._drain()
        self._tell_all("go")
        time.sleep(0.3)
        with self._watched("pause", self._by_age()[:1]):
            time.sleep(BRIEF_PAUSE_S)

    def first_hiccup(self) -> None:
        """Servers grow patient with each stall that they see. So restart them, and let their start-up pass."""
        self.undo(self.inject("kill", sorted(set(self.fleet.plan.servers) - self.spared)), "kept")
        if self.operator.settle():
            time.sleep(STARTING_S)
            self.hiccup()

    def straggle(self) -> None:
        """In a patient fleet, one member stops, or only its client does. The others ask only for commits."""
        self._tell_all("commits only")
        self._drain()
        self._tell_all("go")
        time.sleep(0.3)
        kind = self.rng.choice(("pause", "pause", "cut", "slow"))
        self.inject(kind, self._by_age()[:1], delay=60, straggler=True)
        time.sleep(STRAGGLE_S)
        self._undo_all()
        self._tell_all("commits some")

    def lose_half(self) -> None:
        """Half of an even view dies with commits that the rest have not read, and one may not even hold."""
        if len(self.group.roster) % 2:
            self.inject("kill", self.pick(1, "kill"))
            self._await_size(self.pick(1)[0], len(self.group.roster) - 1, 2)
            time.sleep(0.2)
        doomed = self.pick(len(self.group.roster) // 2, "kill")
        rest = [server for server in self.pick(len(self.group.roster)) if server not in doomed]
        self.inject("slow", rest, delay=60, only=self.group.name)
        time.sleep(0.3)
        if len(rest) > 1 and self.rng.random() < 0.5:
            self.inject("cut", rest[:1], direction="in")
            time.sleep(0.15)
        self.inject("kill", doomed)

    def overload(self, deadline_ms: int = 0) -> None:
        """A client sends far more than its distant server can pass on. Often another fails meanwhile."""
        (near,), name = self.pick(1), self.group.name
        far = [server for server in self.fleet.plan.servers if server != near]
        self.inject("slow-link", [near], far=far, delay=0.1)
        cache, rush = self.fleet.plan.cache, f"rush {name} {OVERLOAD_S} {deadline_ms}"
        self.fleet.tell(near, rush if cache else f"flood {FLOOD_MESSAGES} in {name}")
        time.sleep(OVERLOAD_S - 1)
        if kind := self.rng.choice((None, "kill", "pause")):
            self.inject(kind, self.pick(1, kind))
        time.sleep(1)
        self._undo_all()
        if cache:
            waiting = self.fleet.await_answers([near])
            self.record.write("probe", name="drains", ok=not waiting, detail=f"no answers at {waiting}")

    def overload_past_a_deadline(self) -> None:
        """A cache says `BUSY` only to a client that has asked for it."""
        self.overload(self.rng.choice((10, 50, 200)))

    def change_route(self) -> None:
        """A fault just as the senders go back to the long beat, or take a short one."""
        self._pad(0)
        self._await_route("light")
        if self.rng.random() < 0.5:
            self._pad(self.fleet.plan.padding)
            self._await_route("heavy")
        self.rng.choice((self.kill, self.pause, self.partial))()
        self._pad(self.fleet.plan.padding)

    def _pad(self, size: int) -> None:
        for server in self.group.roster:
            self.fleet.tell(server, f"padding {size} in {self.group.name}")

    def split(self) -> None:
        """Into two sides, or into three, of which none may have a majority."""
        sides, servers = self.rng.choice((2, 3)), self.pick(len(self.group.roster))
        for side in range(sides - 1):
            self.inject("cut", servers[side::sides])
        self.hold()

    def slow_client(self) -> None:
        self.inject("slow", self.pick(), delay=self.rng.choice((0.05, 0.4, 10)))
        self.hold()

    def lose_client(self) -> None:
        self._alone(self.rng.choice(("leave", "kill-client")))

    def flood(self) -> None:
        """More than the budget, from two clients, while a third reads slowly."""
        self.inject("slow", self.pick(1), delay=0.3)
        for server in self.pick(2):
            self.fleet.tell(server, f"flood {FLOOD_MESSAGES}")
        time.sleep(1.5)

    def _flood_group(self) -> None:
        """Twice the usual flood, shared among many senders, since each has only its part of the window."""
        senders = self.rng.sample(self.group.roster, min(len(self.group.roster), 8))
        for server in senders:
            self.fleet.tell(server, f"flood {2 * FLOOD_MESSAGES // len(senders)} in {self.group.name}")

    def _watch_memory(self, seconds: float) -> None:
        """Samples the gauges as fast as they come."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            server = self.rng.choice(self.group.roster)
            self.record.write("gauge", server=server, groups=gauges.groups(self.fleet, server))
            time.sleep(0.01)

    def stuck_group(self) -> None:
        """All of one group's clients stop reading and fill it. In their other groups they carry on."""
        self._drain()  # or an earlier flood could be what holds up the others
        self.inject("slow", list(self.group.roster), delay=60, only=self.group.name, stuck=True)
        self._tell_all("go")
        time.sleep(0.3)
        self._flood_group()
        self._watch_memory(PAST_THE_DEADLINE_S)

    def squeeze(self) -> None:
        """All that takes memory, at once: a flood, slow readers, a view change, and a huge snapshot."""
        only = self.group.name
        for server in self.group.roster:
            self.fleet.tell(server, f"ballast {HEAVY_SNAPSHOT_PARTS} in {only}")
        slow = self.inject("slow", list(self.group.roster), delay=self.rng.choice((0.05, 0.3)), only=only)
        self._flood_group()
        self._watch_memory(0.5)
        joiner = self.rng.choice(self.group.roster)
        self.undo(self.inject("kill-client", [joiner]))
        self.inject("slow", [joiner], delay=self.rng.choice((0.02, 0.3)), only=only)
        self._watch_memory(1.5)
        self.undo(slow)
        self.fleet.tell(joiner, f"delay 0.05 in {only}")  # the rest catch up, and it has both to take
        self._flood_group()
        self._watch_memory(1.5)
        for server in self.group.roster:
            self.fleet.tell(server, f"ballast {BALLAST_PARTS} in {only}")

    def slow_survivor(self) -> None:
        """Three become two, and the quick one dies. The founder's client may not have reached that view."""
        if len(victims := self.pick(2, "kill")) < 2:  # an edit has put both spared servers on it
            return
        first, second = victims
        slow = min(set(self.group.roster) - {first, second})
        self.inject("slow", [slow], delay=self.rng.choice((0.05, 0.4, 1.5)))
        time.sleep(self.rng.random() * 0.3)
        gone = self.inject("kill", [first])
        self.hold()
        last = self.inject("kill", [second])
        self.undo(last)
        if self.rng.random() < 0.5:
            self.undo(gone)
        time.sleep(self.rng.random() * 1.5)

    def restart_while_halted(self) -> None:
        """Halts a group, and restarts its servers in every way before any operator has spoken."""
        self._kill_majority()
        for _ in range(4):
            self._undo_all()
            if not self._await_halt():
                return
            count = self.rng.randint(1, len(self.group.roster))
            for server in self.pick(count, "kill"):  # at once, or with time for views between
                self.inject(self.rng.choice(("kill", "kill", "stop")), [server])
                time.sleep(self.rng.choice((0, 0.1)))

    def _await_halt(self) -> bool:
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            time.sleep(0.1)
            self.operator.force_if_due(self.group)
            with suppress(redis.RedisError):
                if self.fleet.cache_state(self.rng.choice(self.group.roster), self.group) == "halted":
                    time.sleep(self.rng.random() * 0.5)
                    return True
        return False

    def crash_in_flush(self) -> None:
        """A flush takes under a millisecond, so hold one open: pause a member that it will wait for."""
        paused = self.inject("pause", self.pick(1))
        self.inject("kill", self.pick(1, "kill"))
        for victim in self.pick(1, "kill"):
            flushing = self._await_flush(victim)
            self.inject("kill", [victim], in_flush=flushing)
        time.sleep(self.rng.random() * 0.2)
        self.undo(paused)
        self.hold()

    def _await_flush(self, server: str) -> bool:
        deadline = time.monotonic() + 1
        wanted = f'viewsync_group_phase{{group="{self.group.name}",phase="flushing"}} 1'
        while time.monotonic() < deadline:
            if wanted in (self.fleet.get(server, "/metrics") or ""):
                return True
        return False

    def _kill_majority(self) -> Fault:
        return self.inject("kill", self.pick(len(self.group.roster) // 2 + 1, "kill"))

    def lose_majority(self) -> None:
        self._kill_majority()
        self.hold()

    def force(self) -> None:
        fault = self._kill_majority()
        time.sleep(0.7)
        done = self.fleet.command("force", self.group.name, "--yes", "--erased", "--gone", *fault.servers)
        self.record.write("force", group=self.group.name, status=done.returncode, said=done.stderr)
        time.sleep(0.5)

    def blackout(self) -> None:
        fault = self.inject("kill", self.fleet.plan.servers)
        if not self.fleet.plan.cache and self.rng.random() < 0.3:
            self.undo(fault, "empty")
            self.operator.starts_afresh = True

    def storm(self) -> None:
        """Faults that overlap each other, and each other's recoveries."""
        kinds = ["kill", "vanish", "pause", "cut", "cut"] + ([] if self.fleet.plan.cache else ["slow"])
        for _ in range(self.rng.randint(4, 8)):
            kind = self.rng.choice(kinds)
            if servers := self.pick(kind=kind):
                self.inject(kind, servers, direction=self.rng.choice(("both", "in", "out")), delay=0.4)
            time.sleep(self.rng.random() * 0.6)
            if self.injector.in_force and self.rng.random() < 0.6:
                self.undo(self.rng.choice(self.injector.in_force))
