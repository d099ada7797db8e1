"""Drives one fleet. Must be the first process of new user, network, mount and PID namespaces."""

import random
import shutil
import sys
import threading
import time
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

from .. import plans
from ..record import Record
from . import clock, gauges, probes
from .bouts import Bouts
from .faults import Injector
from .fleet import DRAIN_S, Fleet
from .moves import Moves
from .network import Network
from .operator import Operator
from .passing_groups import PassingGroups
from .power_cuts import PowerCuts
from .recoveries import Recoveries
from .zones import Zones

SPARE_AFTER = 0.15  # of the run; until then any server may be killed, and all at once
MOST_EXTRA_BOUTS = 20


def _start(fleet: Fleet, operator: Operator) -> None:
    """In an operated fleet one server is late, so `init` has to be told that it is absent."""
    late = fleet.plan.servers[:1] if fleet.plan.operated else []
    early = [server for server in fleet.plan.servers if server not in late]
    for server in early:
        fleet.start_server(server)
        fleet.start_client(server)
    operator.start(early, late)
    for server in late:
        fleet.start_server(server)
        fleet.start_client(server)


def _reach_every_group(bouts: Bouts) -> None:
    """A small deck can miss a group by chance, and the audit will not rule on one that met no fault."""
    for _ in range(MOST_EXTRA_BOUTS):
        if not bouts.injector.has_missed_a_group():
            return
        bouts.play(bouts.deck()[0])
        if not bouts.operator.settle():
            return
        time.sleep(0.2)


def _play(fleet: Fleet, bouts: Bouts, seconds: float) -> None:
    """Plays one deck of bouts, or as many as fill that time. Stops early if the fleet does not mend."""
    began = time.monotonic()
    bouts.long_share = 0.15 if seconds else 0
    while True:
        for bout in bouts.deck():
            bouts.play(bout)
            if not bouts.operator.settle() or 0 < seconds < time.monotonic() - began:
                return
            time.sleep(0.2)
        if not seconds:
            return _reach_every_group(bouts)
        if time.monotonic() - began > seconds * SPARE_AFTER and not fleet.plan.spares_nobody:
            bouts.spared = {fleet.plan.servers[2], fleet.plan.servers[-1]}


def main(form: str, name: str, folder: str, programs: str, seed: str, seconds: str, *bouts: str) -> None:
    plan = plans.find(form, name)
    plan = replace(plan, bouts=bouts, without=()) if bouts else plan
    network = Network(plan.servers, narrow=bool(plan.padding))
    fleet = Fleet(plan, Path(folder), Path(programs), int(seed))
    record = Record(fleet.folder / "faults.jsonl")
    clock.watch(record)
    operator = Operator(fleet, record)
    operator.edit()
    _start(fleet, operator)
    done = threading.Event()
    threading.Thread(target=gauges.watch, args=(fleet, done), daemon=True).start()

    if operator.settle():
        probes.ask(fleet, record)
        fleet.disks.keep_copies()
        injector = Injector(fleet, network, record)
        kind = Recoveries if plan.operated else PassingGroups if plan.listeners else PowerCuts
        kind = Moves if plan.managed else Zones if plan.zoned else kind
        story = kind(fleet, injector, operator, record, random.Random(seed + name))
        with story.moving_keys() if isinstance(story, Moves) else nullcontext():
            _play(fleet, story, float(seconds))
    time.sleep(1)
    waiting = fleet.drain()
    record.write("probe", name="drains", ok=not waiting, detail=f"no answers at {waiting}")
    dead = {server: p.returncode for server, p in fleet.servers.items() if p.poll() is not None}
    record.write("probe", name="exits", ok=not dead, detail=f"died unbidden: {dead}")
    done.set()
    record.write("end")
    for server in plan.servers:
        fleet.tell(server, "end")
    for client in fleet.clients.values():
        client.wait(DRAIN_S) if not waiting else client.kill()
    for history in fleet.folder.glob("history/*"):
        shutil.copy(fleet.folder / "faults.jsonl", history)


if __name__ == "__main__":
    main(*sys.argv[1:])
