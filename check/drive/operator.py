"""The operator: edits files, gives commands, and mends what the documents say that only an operator can."""

import re
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import redis

from ..plans import Group
from ..record import Record, now
from . import files
from .fleet import Fleet
from .lookout import Lookout

SETTLE_S = 60
WAITING_S = 1.5  # how long servers that should wait for an order are given to start without one
OK, REFUSED, UNFINISHED = (0,), (1,), (3,)
NO_PRIMARY, FAILED = UNFINISHED, REFUSED + UNFINISHED
LASTING_S = 5  # a group that has no primary at both ends of so long a time is waiting for something
FORCED_VIEW_S = 5
BRIEFLY = ("--wait", "2")


def _offered_force(group: Group, advice: str, gone: Sequence[str] = ()) -> list[str] | None:
    """The arguments of a `force` that names exactly those as gone, and any silent servers as absent.

    There is none while an application is still to come, since the group may only be waiting for that.
    """
    named = f" --gone {','.join(sorted(gone))}" * bool(gone)
    pattern = rf"viewsync (force {group.name}{named}( --absent [\w,]+)?)(`|$)"
    offered = re.search(pattern, advice, re.MULTILINE)
    return [*offered[1].split(), "--yes"] if offered and "(not_joined)" not in advice else None


class Operator:
    def __init__(self, fleet: Fleet, record: Record):
        self._fleet, self._record = fleet, record
        self._commands: list[threading.Thread] = []
        self._stuck = False
        # The groups that the bout in hand may have left with too few servers that remember them.
        self.forgotten: Callable[[], list[Group]] = list
        self.movers: Callable[[Group], set[str]] = lambda group: set()
        self.may_need_force: Callable[[Group, str], bool] = lambda group, advice: False
        self.starts_afresh = False  # every disk was emptied, and the operator chooses `init` over `force`

    def run(self, *arguments: str, expect: tuple[int, ...] | None, why: str, at: str | None = None) -> bool:
        """`expect` has the exit codes that would be true. It is None where faults make any of them possible."""
        began = now()
        done = self._fleet.command(*arguments, at=at)
        if done.returncode and "again with --erased" in " ".join(done.stderr.split()):
            # It erases nothing, so whatever records there are must keep the gone out.
            done = self._fleet.command(*arguments, "--erased", at=at)
        result = {"status": done.returncode, "said": done.stdout + done.stderr}
        self._record.write("command", arguments=arguments, began=began, expect=expect, why=why, **result)
        return done.returncode == 0

    def ask_why(self, group: Group, *names: str) -> None:
        """The group has been waiting, and will go on. `status` must say why, and name those servers."""
        done = self._fleet.command("status", group.name)
        result = {"status": done.returncode, "said": done.stdout + done.stderr}
        self._record.write("waiting", group=group.name, names=names, **result)

    def reload_meanwhile(self) -> None:
        how = {"expect": None, "why": "faults may delay it"}
        self._commands.append(threading.Thread(target=self.run, args=("reload",), kwargs=how))
        self._commands[-1].start()

    def reload(self, why: str) -> None:
        """With nothing in its way. It must not return before the change has been made."""
        self.run("check", expect=OK, why=why)
        if self.run("reload", expect=OK, why=why):
            deadline = time.monotonic() + 0.5  # for the last member to read of a view that is decided
            self._record.write("reloaded", astray=self._astray(deadline))

    def edit(self, *groups: Group, but: Iterable[str] = ()) -> None:
        """Changes the operator's file, and copies it to all servers but those. Nobody has read it yet."""
        for group in groups:
            self._fleet.groups[group.name] = group
            self._record.write("edit", group=group.name, roster=group.roster, safe=group.safe)
        self.hand_out(
            self._fleet.groups.values(), [None, *(s for s in self._fleet.plan.servers if s not in but)]
        )

    def hand_out(self, groups: Iterable[Group], servers: list[str | None]) -> None:
        """None stands for the operator."""
        rosters = {group.name: group.roster for group in groups}
        self._record.write("file", servers=servers, rosters=rosters)
        for server in servers:
            self._fleet.write_file(server, files.text(self._fleet.plan, groups))

    def start(self, running: list[str], late: list[str]) -> None:
        """The running servers have just been started for the first time."""
        self.await_applications(running)
        time.sleep(WAITING_S)
        self.run("status", expect=NO_PRIMARY, why="no group has been started")
        if not late:
            self.run("init", expect=OK, why="the fleet knows of no group")
            return
        short = [group.name for group in self._fleet.groups.values() if set(late) & set(group.roster)]
        whole = [name for name in self._fleet.groups if name not in short]
        self.run("init", *short, *BRIEFLY, expect=FAILED, why="a server is absent, and has not been named")
        self.run("init", *short, "--absent", ",".join(late), expect=OK, why="the absent are named")
        absent = ("--absent", ",".join(late))
        self.run("init", *whole, *BRIEFLY, expect=FAILED, why="a silent server may hold the same data")
        self.run("init", *whole, *absent, expect=OK, why="the whole roster waits for it")

    def await_applications(self, running: list[str]) -> None:
        def waiting(server: str) -> bool:
            if self._fleet.plan.cache:
                return self._fleet.get(server, "/healthz") is not None
            with suppress(redis.RedisError):
                groups = self._fleet.sidecar_groups(server)
                return all(group["phase"] != "out" for group in groups if group["name"] in self._fleet.groups)
            return False

        deadline = time.monotonic() + SETTLE_S
        while not all(map(waiting, running)) and time.monotonic() < deadline:
            time.sleep(0.1)

    def settle(self) -> bool:
        """Waits, with no fault in force, until every server is in all its groups, and in no others."""
        fleet, began, whole = self._fleet, time.monotonic(), False
        looked, asked, waiting = began, began, set()
        while not whole and not self._stuck and time.monotonic() < began + SETTLE_S:
            time.sleep(0.1)
            unready = [server for server in fleet.plan.servers if fleet.get(server, "/readyz") is None]
            if not all(map(self._only_halted, unready)) or fleet.plan.operated and self._astray():
                if time.monotonic() > looked + WAITING_S:
                    self._restore_forgotten()
                    looked = time.monotonic()
                if time.monotonic() > asked + LASTING_S:
                    waiting, asked = self._note_lasting_waits(waiting), time.monotonic()
                continue
            try:
                whole = (not fleet.plan.cache or self._resume_halted()) and not unready
            except redis.RedisError:
                whole = False
        if not self._stuck:
            detail = "" if whole else "\n".join(fleet.command("status", name).stdout for name in fleet.groups)
            self._record.write("probe", name="mends", ok=whole, detail=detail, took=time.monotonic() - began)
        while self._commands:
            self._commands.pop().join()
        if whole and self.starts_afresh:
            fleet.disks.keep_copies()  # the old ones name groups that `init` took never to have run
        self._stuck, self.starts_afresh = not whole, False
        return whole

    def _note_lasting_waits(self, before: set[str]) -> set[str]:
        """Returns the groups that have no primary, and records the reason for those that had none before."""
        waiting = set()
        for name in self._fleet.groups:
            done = self._fleet.command("status", name)
            if re.search(rf"^{name} +no_primary ", done.stdout, re.MULTILINE):
                waiting.add(name)
                if name in before:
                    self._record.write(
                        "waiting", group=name, names=[], status=done.returncode, said=done.stdout
                    )
        return waiting

    def _astray(self, deadline: float = 0) -> list[str]:
        """The servers on a roster whose view of that group has another size than the roster.

        All are asked at once, so none gains time by another's delay, nor is asked again after the deadline.
        """
        places = [(server, group) for group in self._fleet.groups.values() for server in group.roster]
        with ThreadPoolExecutor(len(places)) as pool:
            sizes = list(pool.map(lambda place: self._await_whole_view(*place, deadline), places))
        return [
            f"{server} in {group.name}: {size}"
            for (server, group), size in zip(places, sizes, strict=True)
            if size != len(group.roster)
        ]

    def _await_whole_view(self, server: str, group: Group, deadline: float) -> int:
        while (size := self._fleet.view_size(server, group)) != len(group.roster):
            time.sleep(0.02)
            if time.monotonic() >= deadline:
                break
        return size

    def _only_halted(self, server: str) -> bool:
        """Whether a halt, which only an operator can end, is all that keeps a server from being ready."""
        reasons = self._fleet.get(server, "/readyz", status=503)
        return reasons is not None and all(": halted: " in line for line in reasons.splitlines())

    def _restore_forgotten(self) -> None:
        """With the command that `status` prints, and only where the documents say that a group waits for it.

        That is if the evidence for a new epoch may be lost, too few remember the group, or its state is off
        its roster. Any other group has to form anew by itself.
        """
        forgotten = self.forgotten()
        for group in self._fleet.groups.values():
            if not self.starts_afresh and self.force_if_due(group):
                continue
            if group not in forgotten and not self.movers(group):
                continue
            advice = self._fleet.command("status", group.name).stdout
            holders = re.findall(r"(\w+) \(holds_state\)", advice)
            if group not in forgotten and self.movers(group).isdisjoint(holders):
                continue
            if not (order := _offered_force(group, advice)):
                continue
            if self.starts_afresh:
                self.run("init", group.name, expect=OK, why="every disk is empty")
            else:
                self.run(*order, expect=None, why="too few may remember it")

    def force_if_due(self, group: Group, gone: Sequence[str] = ()) -> bool:
        """If `status` says to, and the bout may have left the group without the evidence to go on unaided."""
        unjoined = [server for server in group.roster if not self._fleet.has_joined(server, group)]
        asked, advice = now(), self._fleet.command("status", group.name).stdout
        awaited = set(re.findall(r"(\w+)\s+\(not_joined\)", advice))
        order = _offered_force(group, advice, gone)
        if not order and awaited.isdisjoint(unjoined):
            self._record.write("unadvised", group=group.name, began=asked)
        if not order or not self.may_need_force(group, " ".join(advice.split())):
            return False
        began, lookout = time.monotonic(), Lookout(self._fleet, group, {*group.roster, *self.movers(group)})
        self.run(*order, expect=None, why="it may lack the evidence to form anew")
        formed = lookout.first_view(began + FORCED_VIEW_S)
        took = (formed or time.monotonic()) - began
        detail = f"{group.name}, {took:.1f} s after the order that was advised: {advice}"
        self._record.write("probe", name="forced-view", ok=formed is not None, detail=detail)
        return True

    def resume(self, group: Group, server: str) -> None:
        epoch = self._fleet.epoch(server, group)
        with self._fleet.redis(server) as client:
            began = now()
            try:
                client.execute_command("RESUME", group.name, self._fleet.operator_token, "EPOCH", epoch)
            finally:
                self._record.write("resume", group=group.name, began=began)

    def _resume_halted(self) -> bool:
        """Says whether every group was serving already."""
        fleet, serving = self._fleet, True
        for group in (group for group in fleet.groups.values() if group.name != files.TINY):
            state = fleet.cache_state(group.roster[0], group)
            serving &= state == "serving"
            if state == "halted":
                time.sleep(0.3)  # so that the clients have a chance to be answered wrongly
                self.run("status", group.name, expect=NO_PRIMARY, why="it is halted")
                self.resume(group, group.roster[0])
        return serving
