"""Bouts in which an operator acts, rightly or wrongly. They need a fleet with spare servers."""

import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace

import redis

from ..plans import MISFORCED, Group
from ..record import now
from . import files
from .bouts import PAST_THE_DEADLINE_S, Bouts
from .operator import BRIEFLY, NO_PRIMARY, OK, REFUSED, UNFINISHED, WAITING_S

SMALLEST, LARGEST = 3, 5  # a roster between bouts
LONG_TIMEOUT_MS = 10_000
RETRY_S = 3  # for a note to be written once its disk has room


class Operations(Bouts):
    def bouts(self) -> list:
        bouts = [self.add_server, self.remove_server, self.replace_one, self.replace_all, self.shrink_to_one]
        bouts += [self.undo_edit, self.change_delivery, self.change_timeout]
        bouts += [self.replace_dead, self.absent_newcomer, self.edit_and_fault, self.edit_and_disaster]
        bouts += [self.stale_file, self.broken_file, self.differing_files, self.omit_group]
        bouts += [self.repeat_init, self.mistaken_init, self.mistaken_force]
        bouts += [self.full_disks, self.wipe_some, self.wipe_all, self.stall, self.frozen_peers]
        bouts += [self.add_cache_group] * self.fleet.plan.cache
        return bouts + (super().bouts() if self.long_share else [])

    def play(self, bout) -> None:
        super().play(bout)
        if bout.__name__ not in vars(Bouts):
            self._finish()

    def _finish(self) -> None:
        """Every file is put right. The fleet must then come to match it, and the commands must say so."""
        self._undo_all()
        self.operator.edit()
        self.operator.reload_meanwhile()
        if self.operator.settle():
            self.operator.reload("there is nothing left to change")
            self.operator.run("status", expect=OK, why="the fleet is whole")

    @contextmanager
    def _serving(self, harmed=(), **notes) -> Iterator[None]:
        """Meanwhile every group has a majority that is up and connected, so none may hang."""
        began = now()
        yield
        self.record.write("serving", began=began, harmed=list(harmed), **notes)

    def _linger(self) -> None:
        """Often for long enough to tell a hang from a view change."""
        time.sleep(PAST_THE_DEADLINE_S if self.rng.random() < 0.25 + self.long_share else 1)

    def _outsiders(self) -> list[str]:
        outsiders = [server for server in self.fleet.plan.servers if server not in self.group.roster]
        return self.rng.sample(outsiders, len(outsiders))

    def _edited(self, drop: int, add: int) -> Group:
        """The group with that many servers taken off its roster, and at most that many put on."""
        kept = self.rng.sample(self.group.roster, len(self.group.roster) - drop)
        return replace(self.group, roster=tuple(kept + self._outsiders()[:add]))

    def _any_edit(self) -> Group:
        size = self.rng.randint(SMALLEST, LARGEST)
        while set(roster := self.rng.sample(self.fleet.plan.servers, size)) == set(self.group.roster):
            pass
        return replace(self.group, roster=tuple(roster))

    def _move(self, wanted: Group) -> None:
        """An edit as the documents say to make it, with no fault."""
        with self._serving(edit_alone=True, sole=wanted.name if len(wanted.roster) == 1 else None):
            self.operator.edit(wanted)
            self.operator.reload("no fault is in force")
            self.operator.settle()
            time.sleep(0.3)
        self.group = wanted

    def _make_mortal(self, size: int | None = None) -> None:
        """Moves the group, if need be, to a roster of that size whose servers may all be killed."""
        size = size or len(self.group.roster)
        if self.spared & set(self.group.roster) or size != len(self.group.roster):
            mortal = sorted(set(self.fleet.plan.servers) - self.spared)
            self._move(replace(self.group, roster=tuple(self.rng.sample(mortal, size))))

    def add_server(self) -> None:
        if len(self.group.roster) == LARGEST:
            self._move(self._edited(2, 0))
        self._move(self._edited(0, 1))

    def remove_server(self) -> None:
        if len(self.group.roster) == SMALLEST:
            self._move(self._edited(0, 2))
        self._move(self._edited(1, 0))

    def replace_one(self) -> None:
        self._move(self._edited(1, 1))

    def replace_all(self) -> None:
        if len(self._outsiders()) < SMALLEST:
            self._move(self._edited(len(self.group.roster) - SMALLEST, 0))
        self._move(self._edited(len(self.group.roster), self.rng.randint(SMALLEST, LARGEST)))

    def shrink_to_one(self) -> None:
        """To one of its servers, or to another, and then to any roster."""
        size = len(self.group.roster)
        self._move(self.rng.choice((self._edited(size - 1, 0), self._edited(size, 1))))
        self._move(self._any_edit())

    def undo_edit(self) -> None:
        """The operator thinks again, perhaps with the move half made."""
        with self._serving(edit_alone=True):
            self.operator.edit(self._any_edit())
            self.fleet.hang_up(self.fleet.plan.servers)
            time.sleep(self.rng.random() ** 2 * 1.5)
            self._move(self.group)

    def change_delivery(self) -> None:
        """A member is then cut off one way, since that is when the two kinds differ."""
        self.group = next(g for g in self.groups() if g.name.endswith("-changing"))
        self._move(replace(self.group, safe=not self.group.safe))
        self.inject("cut", self.pick(1), direction="out")
        self.hold()

    def change_timeout(self) -> None:
        """For one group or for all. A paused member shows which timeout is in force."""
        before = self.rng.choice(([self.group], list(self.fleet.groups.values())))
        for timeout, seconds in ((LONG_TIMEOUT_MS, 2), (None, 5)):
            with self._serving(edit_alone=True):
                self.operator.edit(*(replace(group, evict_after_ms=timeout) for group in before))
                self.operator.reload("only the timeout changes")
            paused, *others = self.pick(len(self.group.roster))
            self.inject("pause", [paused])
            deadline, dropped = time.monotonic() + seconds, False
            while not dropped and time.monotonic() < deadline:
                time.sleep(0.1)
                dropped = any(0 < self.fleet.view_size(s, self.group) <= len(others) for s in others)
            self.record.write("timeout", group=self.group.name, long=bool(timeout), dropped=dropped)
            self._undo_all()
            self.operator.settle()

    def replace_dead(self) -> None:
        """A machine is lost and replaced. Later it comes back after all, with the file that it had."""
        (dead,) = self.pick(1, "kill")
        roster = (*(server for server in self.group.roster if server != dead), self._outsiders()[0])
        with self._serving([dead]):
            fault = self.inject(self.rng.choice(("kill", "vanish")), [dead])
            self.operator.edit(replace(self.group, roster=roster), but=[dead])
            self.operator.reload_meanwhile()
            self._await_view(roster)
            self.undo(fault)
            self._linger()

    def _await_view(
        self, roster: Sequence[str], probe: str = "replaces", aided: bool = False, gone: Sequence[str] = ()
    ) -> None:
        """If it is `aided`, the operator may give one `force`, which names only those as gone."""
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            aided = aided and not self.operator.force_if_due(self.group, gone)
            if moved := all(self.fleet.view_size(server, self.group) == len(roster) for server in roster):
                break
            time.sleep(0.1)
        detail = "" if moved else self.fleet.command("status", self.group.name).stdout
        self.record.write("probe", name=probe, ok=moved, detail=detail)

    def absent_newcomer(self) -> None:
        """The edit names a server that is down or cut off, so it cannot be finished."""
        self._make_mortal(SMALLEST)
        absent = next(server for server in self._outsiders() if server not in self.spared)
        wanted = self._edited(self.rng.randint(0, 1), 0)
        with self._serving([absent]):
            self.inject(self.rng.choice(("kill", "cut", "cut")), [absent])
            self.operator.edit(replace(wanted, roster=(*wanted.roster, absent)))
            self.operator.run("reload", *BRIEFLY, expect=UNFINISHED, why="a new server is absent")
            self._linger()

    def edit_and_fault(self) -> None:
        """One server, old or new, fails at some point of a move."""
        wanted = self._any_edit()
        victim = self.rng.choice(sorted({*wanted.roster, *self.group.roster} - self.spared))
        with self._serving([victim]):
            self.operator.edit(wanted)
            self.fleet.hang_up(self.fleet.plan.servers)
            time.sleep(self.rng.random() ** 2)
            self.inject(self.rng.choice(("kill", "vanish", "stop", "pause", "cut")), [victim])
            self._linger()

    def edit_and_disaster(self) -> None:
        """Many of the old and new servers fail at some point of a move."""
        wanted = self._any_edit()
        self.operator.edit(wanted)
        self.fleet.hang_up(self.fleet.plan.servers)
        time.sleep(self.rng.random() ** 2)
        self.group = replace(wanted, roster=tuple({*wanted.roster, *self.group.roster}))
        self.rng.choice((self.storm, self.split, self.lose_majority, self._kill_roster))()

    def _kill_roster(self):
        return self.inject("kill", self.pick(len(self.group.roster), "kill"))

    def stale_file(self) -> None:
        """One member misses an edit, and may be restarted too."""
        wanted, (stale,) = self._any_edit(), self.pick(1, "kill")
        with self._serving([stale]):
            self.operator.edit(wanted, but=[stale])
            self.operator.run("reload", *BRIEFLY, expect=REFUSED, why="a member has the old file")
            if self.rng.random() < 0.5:
                self.undo(self.inject("kill", [stale]))
            self._linger()

    def broken_file(self) -> None:
        """One member's file is read while it is half written."""
        (victim,) = self.pick(1)
        text = files.text(self.fleet.plan, self.fleet.groups.values())
        with self._serving(edit_alone=True):
            self.fleet.write_file(victim, text[: text.rindex("roster = [") + 13])
            self.operator.run("check", "-f", f"{victim}.toml", expect=REFUSED, why="the file is cut short")
            self.operator.run("reload", expect=REFUSED, why="one server's file is cut short")
            self.hold()

    def differing_files(self) -> None:
        """Each server gets one of three files, again and again."""
        choices = [{**self.fleet.groups, g.name: g} for g in (self.group, self._any_edit(), self._any_edit())]
        with self._serving():
            for _ in range(self.rng.randint(1, 4)):
                shares = [self.rng.random() ** 2 for _ in choices]
                for server in self.fleet.plan.servers:
                    self.operator.hand_out(self.rng.choices(choices, shares)[0].values(), [server])
                self.fleet.hang_up(self.fleet.plan.servers)
                time.sleep(self.rng.random())
            self._linger()
        self.operator.edit(self.rng.choice(choices)[self.group.name])

    def omit_group(self) -> None:
        """The group is missing from one file or from all, and must go on as it was."""
        rest = [group for group in self.fleet.groups.values() if group.name != self.group.name]
        with self._serving(edit_alone=True):
            self.operator.hand_out(rest, self.rng.choice((self.pick(1), [None, *self.fleet.plan.servers])))
            self.operator.run("reload", *BRIEFLY, expect=None, why="a group is omitted")
            self._linger()
        restarted = self.pick(1, "kill")
        with self._serving(restarted):
            self.undo(self.inject("kill", restarted), "kept")
            self.operator.await_applications(restarted)
            self.hold()

    def add_cache_group(self) -> None:
        self._usurp("init", "usurper", *BRIEFLY)

    def _usurp(self, *order: str) -> None:
        """A new group would take over keys that an old one holds."""
        prefix = f"{self.group.name}:" + self.rng.choice(("", "seat:"))
        outsiders = [server for server in self._outsiders() if server not in self.spared][:SMALLEST]
        roster = tuple(self.rng.choice((outsiders, outsiders, self.group.roster)))
        groups = [*self.fleet.groups.values(), Group("usurper", roster, prefix=prefix)]
        with self._serving(edit_alone=True):
            self.operator.hand_out(groups, [None, *self.fleet.plan.servers])
            self.operator.run("check", expect=REFUSED, why="keys would move")
            self.operator.run("reload", expect=REFUSED, why="keys would move")
            self.operator.run(*order, expect=REFUSED, why="keys would move")
        # A restart reads the file that a reload refused.
        self.undo(self.inject("kill", outsiders), "kept")
        self.operator.await_applications(outsiders)
        self.operator.run(*order, expect=REFUSED, why="keys would move")
        self.hold()

    def repeat_init(self) -> None:
        with self._serving(edit_alone=True):
            self.operator.run("init", expect=OK, why="every group is running")
            self.operator.run("force", self.group.name, "--yes", expect=REFUSED, why="it has a primary")
            self.hold()

    def mistaken_init(self) -> None:
        """The roster is down, and a majority returns. All but one of those have lost their disks."""
        self._make_mortal()
        remembers, *others = self.pick(len(self.group.roster))
        blank, down = others[: len(self.group.roster) // 2], others[len(self.group.roster) // 2 :]
        faults = [self.inject("kill", servers) for servers in (down, blank, [remembers])]
        self.undo(faults[2], "kept")
        self.undo(faults[1], "empty")
        self.operator.await_applications([remembers, *blank])
        self.operator.run("init", self.group.name, *BRIEFLY, expect=REFUSED, why="a server remembers it")
        self.operator.run("status", self.group.name, expect=NO_PRIMARY, why="it lost its majority")
        self.undo(faults[0], "kept")

    def mistaken_force(self) -> None:
        """The servers that are named as gone are only cut off. Then the cut heals."""
        self.group = self.fleet.groups[MISFORCED]
        alone, *gone = self.pick(len(self.group.roster))
        began = now()
        cut = self.inject("cut", [alone])
        deadline = time.monotonic() + PAST_THE_DEADLINE_S
        while self.fleet.view_size(alone, self.group) and time.monotonic() < deadline:
            time.sleep(0.1)
        unheard = [server for server in self.fleet.plan.servers if server not in self.group.roster]
        order = ("force", MISFORCED, "--yes", "--absent", ",".join(unheard), "--gone", ",".join(gone))
        forced = now()
        self.operator.run(*order, expect=OK, why="it cannot know better", at=alone)
        if self.fleet.plan.cache and self.rng.random() < 0.5:  # so that both sides really sell
            time.sleep(0.5)
            with suppress(redis.RedisError):
                self.operator.resume(self.group, alone)
        time.sleep(1)
        healing = now()
        self.undo(cut)
        times = {"began": began, "forced": forced, "healing": healing, "healed": now()}
        time.sleep(PAST_THE_DEADLINE_S)
        self.operator.run("status", MISFORCED, expect=NO_PRIMARY, why="two primaries have met")
        self.record.write("rivals", group=MISFORCED, alone=alone, gone=gone, **times)
        self.undo(self.inject("kill", self.rng.choice(([alone], gone))), f"without {MISFORCED}")

    def _grow_on_full_disks(self) -> None:
        """No member can write the new servers down, so none may come in. Once there is room they must, unaided."""
        self._make_mortal(SMALLEST)
        mortal = sorted(set(self.fleet.plan.servers) - self.spared)
        wanted = replace(self.group, roster=tuple(self.rng.sample(mortal, SMALLEST + 1)))
        newcomers = sorted(set(wanted.roster) - set(self.group.roster))
        self.fleet.disks.fill()
        with self._serving(edit_alone=True):
            self.operator.edit(wanted)
            self.operator.run("check", expect=OK, why="the file is valid")
            self.operator.run("reload", "--wait", "5", expect=UNFINISHED, why="no move can be written")
            early = [server for server in newcomers if self.fleet.view_size(server, wanted)]
            self.record.write("probe", name="move-is-written-first", ok=not early, detail=f"{early} came in")
            self.fleet.disks.free()
            self.operator.settle()
            time.sleep(0.3)
        self.group = wanted

    def full_disks(self) -> None:
        """No server can note that one has left. Once there is room they must, for they then all crash."""
        self._grow_on_full_disks()
        self.fleet.disks.fill()
        wanted = replace(self.group, roster=tuple(self.rng.sample(self.group.roster, SMALLEST)))
        with self._serving(edit_alone=True):
            self.operator.edit(wanted)
            self.operator.run("check", expect=OK, why="the file is valid")
            self.operator.run("reload", "--wait", "5", expect=UNFINISHED, why="no note can be written")
            self.operator.settle()
            time.sleep(0.3)
        self.group = wanted
        self.fleet.disks.free()
        time.sleep(RETRY_S)
        self._expect_notes()
        self.undo(self._kill_roster(), "kept")

    def _expect_notes(self) -> None:
        """A roster that crashes as a whole waits for `force` with or without its notes, so look at the disks."""
        unaware = self.fleet.disks.unaware(self.group.roster, self.group.name)
        self.record.write("probe", name="notes-are-written", ok=not unaware, detail=f"not at {unaware}")

    def wipe_some(self) -> None:
        """The whole roster crashes, and anything from one disk to all but one is lost."""
        self._make_mortal()
        servers, count = self.pick(len(self.group.roster)), self.rng.randrange(1, len(self.group.roster))
        wiped, kept = self.inject("kill", servers[:count]), self.inject("kill", servers[count:])
        self.undo(wiped, "empty")
        self.hold()
        self.undo(kept, "kept")

    def wipe_all(self) -> None:
        self._make_mortal()
        self.undo(self._kill_roster(), "empty")
        self.operator.await_applications(list(self.group.roster))
        time.sleep(WAITING_S)
        self.operator.run("status", self.group.name, expect=NO_PRIMARY, why="nobody remembers it")

    def stall(self) -> None:
        """A server runs for only a moment at a time, and is silent for less than the timeout, or a little more."""
        victims = self.pick(1)
        with self._serving(victims):
            self.inject("stall", victims, delay=self.rng.choice((0.05, 0.2, 0.4)))
            time.sleep(PAST_THE_DEADLINE_S + 1)

    def frozen_peers(self) -> None:
        """A cut heals while the far side is frozen, so its kernels deliver what the cut held up."""
        (alone,) = self.pick(1)
        cut = self.inject("cut", [alone])
        time.sleep(0.08)  # too short for anyone to be accused
        self.inject(
            "pause", [server for server in self.group.roster if server != alone], frozen=self.group.name
        )
        time.sleep(self.rng.uniform(1, 2))
        self.undo(cut)
        time.sleep(3)
