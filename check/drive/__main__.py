"""Drives one fleet. Must be the first process of new user, network, mount and PID namespaces."""

import random
import shutil
import sys
import threading
import time
from pathlib import Path

import redis

from .. import plans
from ..record import Record, now
from . import gauges, probes
from .bouts import Bouts
from .faults import Injector
from .fleet import DRAIN_S, Fleet
from .network import Network

SETTLE_S = 60
SPARE_AFTER = 0.15  # of the run; until then any server may be killed, and all at once


def _resume_halted(fleet: Fleet, record: Record) -> bool:
    """Plays the operator, and says whether every group was serving already."""
    serving = True
    for group in fleet.plan.groups:
        state = fleet.cache_state(group.roster[0], group)
        serving &= state == "serving"
        if state == "halted":
            with fleet.redis(group.roster[0]) as client:
                time.sleep(0.3)  # so that the clients have a chance to be answered wrongly
                began = now()
                try:
                    client.execute_command("RESUME", group.name, fleet.operator_token)
                finally:
                    record.write("resume", group=group.name, began=began)
    return serving


def _only_halted(fleet: Fleet, server: str) -> bool:
    """Whether a halt, which only an operator can end, is all that keeps a server from being ready."""
    reasons = fleet.get(server, "/readyz", status=503)
    return reasons is not None and all(": halted: " in line for line in reasons.splitlines())


def _settle(fleet: Fleet, record: Record) -> bool:
    """Waits, with no fault in force, until every server is in all its groups."""
    began, whole = time.monotonic(), False
    while not whole and time.monotonic() < began + SETTLE_S:
        time.sleep(0.1)
        unready = [server for server in fleet.plan.servers if fleet.get(server, "/readyz") is None]
        if not all(_only_halted(fleet, server) for server in unready):
            continue
        try:
            whole = (not fleet.plan.cache or _resume_halted(fleet, record)) and not unready
        except redis.RedisError:
            whole = False
    detail = "" if whole else "\n".join(fleet.command("status", g.name).stdout for g in fleet.plan.groups)
    record.write("probe", name="mends", ok=whole, detail=detail, took=time.monotonic() - began)
    return whole


def _play(fleet: Fleet, bouts: Bouts, record: Record, seconds: float) -> None:
    """Plays one deck of bouts, or as many as fill that time. Stops early if the fleet does not mend."""
    began = time.monotonic()
    bouts.long_share = 0.15 if seconds else 0
    while True:
        for bout in bouts.deck():
            bouts.play(bout)
            if not _settle(fleet, record) or 0 < seconds < time.monotonic() - began:
                return
            time.sleep(0.2)
        if not seconds:
            return
        if time.monotonic() - began > seconds * SPARE_AFTER:
            bouts.spared = {fleet.plan.servers[2], fleet.plan.servers[-1]}


def main(form: str, name: str, folder: str, programs: str, seed: str, seconds: str) -> None:
    plan = plans.find(form, name)
    network = Network(plan.servers, narrow=bool(plan.padding))
    fleet = Fleet(plan, Path(folder), Path(programs), int(seed))
    record = Record(fleet.folder / "faults.jsonl")
    record.write("clock", wall=time.time())
    for server in plan.servers:
        fleet.start_server(server)
        fleet.start_client(server)
    done = threading.Event()
    threading.Thread(target=gauges.watch, args=(fleet, done), daemon=True).start()

    if _settle(fleet, record):
        probes.ask(fleet, record)
        fleet.copy_disks()
        injector = Injector(fleet, network, record)
        _play(fleet, Bouts(fleet, injector, record, random.Random(seed + name)), record, float(seconds))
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
