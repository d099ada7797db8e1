"""Bouts in which a group has lost its primary, and what its servers remember could mislead them."""

import itertools
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace

import redis

from ..plans import MISFORCED, Group
from ..record import now
from .bouts import PAST_THE_DEADLINE_S
from .faults import Fault
from .operations import SMALLEST, Operations
from .operator import BRIEFLY, FAILED, OK, REFUSED, UNFINISHED

HELD_S = 3  # how long a group that should wait is given to form anew without an operator
_new_names = (f"next{number}" for number in itertools.count(1))


class Recoveries(Operations):
    def bouts(self) -> list:
        bouts = [self.routine_init, self.illegible_note, self.force_with_newcomers]
        bouts += [self.power_loss_after_reload, self.file_names_the_dead, self.note_names_the_dead]
        bouts += [self.retired_state, self.lasting_wait]
        bouts += [self.old_on_loss, self.force_cache_group] * self.fleet.plan.cache
        return super().bouts() + bouts

    def _mortal_outsiders(self) -> list[str]:
        return [server for server in self._outsiders() if server not in self.spared]

    def _make_trio(self) -> list[str]:
        """Moves the group to three mortal servers, and returns them in some order."""
        self._make_mortal(SMALLEST)
        self._before = dict(self.fleet.groups)  # that move is no excuse for a `force`
        return self.pick(SMALLEST)

    def _kill_at_once(self, *parts: list[str]) -> list[Fault]:
        """They are frozen first, so that no view is decided between one death and the next."""
        frozen = self.inject("pause", [server for part in parts for server in part])
        faults = [self.inject("kill", part) for part in parts]
        self.undo(frozen)
        return faults

    def _crash(self) -> Fault:
        return self._kill_at_once(self.pick(len(self.group.roster), "kill"))[0]

    def _misinform(self, servers: Sequence[str], roster: Sequence[str]) -> None:
        groups = self.fleet.groups | {self.group.name: replace(self.group, roster=tuple(roster))}
        self.operator.hand_out(groups.values(), list(servers))

    def _force(self, *gone: str, expect: tuple[int, ...], why: str) -> None:
        order = ["force", self.group.name, "--yes", *["--gone", ",".join(gone)] * bool(gone)]
        self.operator.run(*order, expect=expect, why=why)

    @contextmanager
    def _held(self) -> Iterator[None]:
        """The whole roster has crashed. Meanwhile it must not form anew, and a cache must then halt."""
        began = now()
        yield
        self.record.write("held", group=self.group.name, began=began)

    def _erase(self, crash: Fault, disk: str) -> None:
        """The crashed roster restarts on such disks, and retired servers without their notes."""
        name, disks = self.group.name, self.fleet.disks
        retired = [server for server in self._mortal_outsiders() if disks.note(server, name).exists()]
        others = self.inject("kill", retired)
        self.undo(crash, disk)
        self.undo(others, f"without {name}")
        self.operator.await_applications(self.fleet.plan.servers)

    def routine_init(self) -> None:
        """One group loses every disk just as another is added. The `init` for that must not restart it."""
        other = self.fleet.groups[MISFORCED]  # at least two of its servers keep their disks
        mortal = sorted(set(self.fleet.plan.servers) - self.spared - set(other.roster[1:]))
        self._move(replace(self.group, roster=tuple(self.rng.sample(mortal, SMALLEST))))
        new, everyone = Group(next(_new_names), other.roster), self.fleet.plan.servers
        with self._serving(edit_alone=True):
            self.operator.hand_out([*self.fleet.groups.values(), new], [None, *everyone])
            self.operator.run("reload", expect=OK, why="a new group only waits for its `init`")
            unready = [server for server in new.roster if self.fleet.get(server, "/readyz") is None]
            self.record.write("probe", name="ready-beside-a-new-group", ok=not unready, detail=f"{unready}")
        self._erase(self._crash(), "empty")
        self.operator.run("reload", *BRIEFLY, expect=None, why="it is the routine")
        self.operator.run("init", *BRIEFLY, expect=REFUSED, why="the fleet knows of a group")
        if self.fleet.plan.cache:  # no sidecar's client joins the new group
            self.operator.run("init", new.name, expect=OK, why="it is new")
            self._await_sale(new)
        time.sleep(1)
        self.operator.ask_why(self.group)
        self.operator.edit()
        self.operator.run("reload", *BRIEFLY, expect=None, why="a group is omitted")
        if self.fleet.plan.cache:
            self.operator.run("remove", new.name, "--yes", expect=OK, why="no file has it")

    def _await_sale(self, group: Group) -> None:
        """Through a server that is not in it, and while another group is down."""
        server = next(server for server in self.fleet.plan.servers if server not in group.roster)
        deadline, answer = time.monotonic() + 10, None
        while answer is not True and time.monotonic() < deadline:
            try:
                with self.fleet.redis(server) as client:
                    answer = client.set(f"{group.name}:seat", "ann")
            except redis.RedisError as error:
                answer = error
                time.sleep(0.1)
        self.record.write("probe", name="a-new-group-sells", ok=answer is True, detail=f"{server}: {answer}")

    def illegible_note(self) -> None:
        """All that is left of the group is a file that an older build wrote."""
        self._make_trio()
        crash = self._crash()
        leftover = self.fleet.disks.data_dir(crash.servers[0]) / f"{self.group.name}.epoch"
        leftover.write_text("1\n")
        with self._held():
            self._erase(crash, f"without {self.group.name}")
            self.operator.run("init", self.group.name, *BRIEFLY, expect=REFUSED, why="a file of it is left")
            time.sleep(1)
            self.operator.ask_why(self.group)
        self._force(expect=OK, why="every server answers")
        self._await_view(self.group.roster, "forms-anew")
        leftover.unlink(missing_ok=True)

    def force_with_newcomers(self) -> None:
        """One server is dead and one has restarted. Two blank ones have a file with the dead one's next roster."""
        survivor, restarted, dead = self._make_trio()
        newcomers = self._mortal_outsiders()[:2]
        _, back = self._kill_at_once([dead], [restarted])
        self.undo(back, "kept")
        self._misinform(newcomers, (dead, *newcomers))
        self.undo(self.inject("kill", newcomers), f"without {self.group.name}")
        self.operator.await_applications([restarted, *newcomers])
        time.sleep(HELD_S)
        self.operator.ask_why(self.group, dead)
        self._force(dead, expect=OK, why="that server is dead")
        self._await_view((survivor, restarted), "forms-anew")
        time.sleep(HELD_S)
        if self.fleet.plan.cache:  # so that a second primary would sell
            for server in (survivor, newcomers[0]):
                with suppress(redis.RedisError):
                    self.operator.resume(self.group, server)
            time.sleep(1)
        rivals = [server for server in newcomers if self.fleet.view_size(server, self.group)]
        self.record.write("probe", name="one-force-one-primary", ok=not rivals, detail=f"{rivals} have one")
        self.operator.run("status", self.group.name, expect=OK, why="it has one primary")

    def power_loss_after_reload(self) -> None:
        """The group moves to new servers, one with a full disk at first. All die as soon as `reload` succeeds.

        The new roster must then have its notes, and those must not make it wait for the old one, which is dead.
        """
        old = self._make_trio()
        wanted = replace(self.group, roster=tuple(self._mortal_outsiders()[:SMALLEST]))
        # A member with a full disk lets nobody in, so only the last to come in can have one.
        halfway = (*old, *wanted.roster[:-1])
        self._move(replace(wanted, roster=halfway))
        self.group = wanted
        self.fleet.disks.fill(but=halfway)
        self.operator.edit(self.group)
        early = self.operator.run("reload", *BRIEFLY, expect=UNFINISHED, why="a note cannot be written")
        if not early:
            self.operator.settle()
            early = self.operator.run("reload", *BRIEFLY, expect=UNFINISHED, why="only a note is missing")
        # An order has to name whomever a note names, and an earlier move may have left one at a retired server.
        # Those have written no note since this move began, so nothing that it leaves behind is an excuse.
        retired = set(self.fleet.plan.servers) - {*self.group.roster, *old}
        noted = [server for server in old if self.fleet.disks.any_names(retired, self.group.name, server)]
        if not early:
            self.fleet.disks.free()
            self.operator.run("reload", expect=OK, why="the disks have room again")
        new, _ = self._kill_roster(), self.inject("kill", old)
        self._expect_notes()
        if early:
            self.fleet.disks.free()
        self.undo(new, "kept")
        self._await_view(self.group.roster, "keeps-the-new-roster", aided=True, gone=noted)

    def _wait_for_the_dead(self, dead: str, *culprits: str) -> None:
        self.operator.await_applications(list(self.group.roster))
        time.sleep(HELD_S)
        self.operator.ask_why(self.group, dead, *culprits)
        self._force(expect=FAILED, why="a server neither answers nor is named as gone")
        self._force(dead, self.group.roster[0], expect=REFUSED, why="a server that is named as gone answers")

    def file_names_the_dead(self) -> None:
        """The roster restarts, and one of its files names a dead server. The file is corrected, or overruled."""
        stale, *_ = self._make_trio()
        dead = self._mortal_outsiders()[0]
        self.inject("kill", [dead])
        crash = self._crash()
        self._misinform([stale], (*self.group.roster, dead))
        with self._held():
            self.undo(crash, "kept")
            self._wait_for_the_dead(dead, stale)
        if corrected := self.rng.random() < 0.5:
            self._misinform([stale], self.group.roster)
            self.fleet.hang_up([stale])
        # An earlier bout may have left a retired server with an old note, which holds up `force` as the file did.
        retired = set(self.fleet.plan.servers) - {*self.group.roster, dead}
        if is_named := not corrected or self.fleet.disks.any_names(retired, self.group.name, dead):
            self._force(dead, expect=OK, why="that server is dead")
        self._await_view(self.group.roster, "forms-anew", aided=not is_named)

    def note_names_the_dead(self) -> None:
        """A server is replaced and switched off. The roster restarts, and one disk is from before that."""
        dead, stale, kept = self._make_trio()
        self.fleet.disks.keep_copies("recent")
        new = self._mortal_outsiders()[0]
        self._move(replace(self.group, roster=(stale, kept, new)))
        _, crash, rollback = self._kill_at_once([dead], [kept, new], [stale])
        with self._held():
            self.undo(rollback, "recent")
            self.undo(crash, "kept")
            self._wait_for_the_dead(dead)
        self._force(dead, expect=OK, why="that server is dead")
        self._await_view(self.group.roster, "forms-anew")

    def retired_state(self) -> None:
        """A server is replaced while it is cut off, and then the roster crashes. It has the only state left."""
        retired, stale, kept = old = self._make_trio()
        cut = self.inject("cut", [retired])
        self.group = replace(self.group, roster=(stale, kept, self._mortal_outsiders()[0]))
        self.operator.edit(self.group, but=[retired])
        self.fleet.hang_up(self.fleet.plan.servers)
        self._await_view(self.group.roster)
        time.sleep(1.5)  # for the notes, since `reload` cannot succeed while a server has the old file
        crash = self._crash()
        self._misinform([stale], old)  # so that it is sure to be asked
        with self._held():
            self.undo(cut)
            self.undo(crash, "kept")
            self.operator.await_applications(list(self.group.roster))
            time.sleep(PAST_THE_DEADLINE_S)
            self.operator.ask_why(self.group, retired)
        self._force(expect=OK, why="every server answers")
        self._misinform(
            [stale], self.group.roster
        )  # or it would hold up the move that retires the founder again
        self.fleet.hang_up([stale])
        self._await_view(self.group.roster, "forms-anew")

    def lasting_wait(self) -> None:
        """A majority is dead or frozen."""
        _, *absent = self._make_trio()
        if self.rng.random() < 0.5:
            self._kill_at_once(absent)
        else:
            self.inject("pause", absent)
        time.sleep(PAST_THE_DEADLINE_S)
        self.operator.ask_why(self.group, *absent)

    def old_on_loss(self) -> None:
        """Every file says `halt`, and the roster restarts on disks from when the group was to carry on."""
        self._make_trio()
        self._move(replace(self.group, carry_on=True))
        self.fleet.disks.keep_copies("recent")
        self._move(replace(self.group, carry_on=False))
        crash = self._crash()
        self.record.write("held", group=self.group.name, began=now())  # it may form anew, but must halt
        self.undo(crash, "recent")

    def force_cache_group(self) -> None:
        self._usurp("force", "usurper", "--yes")
