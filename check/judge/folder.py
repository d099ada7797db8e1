"""Reads a fleet's folder, and puts each part of it before its judges."""

import json
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

from ..plans import Group, Plan
from ..record import read
from ..routes import Routes
from . import (
    advice,
    commits,
    errors,
    heavy,
    keys,
    late_writes,
    messages,
    news,
    operations,
    order,
    paths,
    servers,
    slow_links,
    stops,
    views,
)
from .history import History
from .listeners import Listeners
from .requests import Requests
from .timeline import Timeline
from .verdict import Verdict, rule

TROUBLE = ("was dropped from the view", "cannot reach a majority")
RELAYED = "went around a dead or slow path"
DIRECT, STARTED = "returned to the direct path", "started"


def _timeline(folder: Path) -> Timeline:
    return Timeline(read(folder / "faults.jsonl"))


def _logged(folder: Path, timeline: Timeline, *marks: str) -> Iterator[tuple[float, str, dict]]:
    """The lines of the servers' logs that have any of these marks, each with its time and its server."""
    for log in folder.glob("logs/*.log"):
        for text in log.read_text().splitlines():
            if any(mark in text for mark in marks):
                line = json.loads(text)
                yield timeline.at(datetime.fromisoformat(line["timestamp"]).timestamp()), log.stem, line


def _changes_of_path(folder: Path, timeline: Timeline) -> Iterator[dict]:
    """A server that starts has no relay to anybody."""
    marks = (f'"message":"{message}"' for message in (RELAYED, DIRECT, STARTED))
    for t, server, line in _logged(folder, timeline, *marks):
        to = None if line["message"] == STARTED else line["server"]
        yield {"t": t, "server": server, "to": to, "relayed": line["message"] == RELAYED}


def judge_servers(plan: Plan, folder: Path) -> dict[str, Verdict]:
    gauges = list(read(folder / "gauges.jsonl"))
    return rule(servers.JUDGES + advice.JUDGES, servers.Servers(plan, _timeline(folder), gauges))


def read_history(group: Group, folder: Path) -> History:
    files = {path.stem: read(path) for path in (folder / "history" / group.name).glob("s*.jsonl")}
    return History(group, _timeline(folder), files)


def judge_group(plan: Plan, group: Group, folder: Path) -> dict[str, Verdict]:
    history = read_history(group, folder)
    verdicts = rule(views.JUDGES + messages.JUDGES + commits.JUDGES + paths.JUDGES, history)
    verdicts |= rule(order.JUDGES + operations.GROUP_JUDGES + stops.GROUP_JUDGES, history)
    history.timeline.lines["path"] = list(_changes_of_path(folder, history.timeline))
    verdicts |= rule(slow_links.JUDGES, history)
    if plan.padding and len(group.roster) >= heavy.SMALLEST:
        changes = {
            server: [(history.timeline.at(wall), change) for wall, change in own]
            for server, own in Routes(folder).changes(group.name).items()
        }
        verdicts["heavy-traffic"] = heavy.count(history, changes)
    return verdicts


def judge_cache(plan: Plan, folder: Path) -> dict[str, Verdict]:
    timeline = _timeline(folder)
    warnings = [(t, server, line["group"]) for t, server, line in _logged(folder, timeline, *TROUBLE)]
    lines = (line for path in folder.glob("requests/*.jsonl") for line in read(path))
    requests = Requests(plan, timeline, lines, warnings)
    verdicts = rule(keys.JUDGES + late_writes.JUDGES + errors.JUDGES, requests)
    verdicts |= rule(operations.CACHE_JUDGES + stops.CACHE_JUDGES, requests)
    if plan.listeners:
        told = (line for path in folder.glob("listeners/*.jsonl") for line in read(path))
        verdicts |= rule(news.JUDGES, Listeners(requests, told))
    return verdicts
