"""Reads a fleet's folder, and puts each part of it before its judges."""

import json
from datetime import datetime
from pathlib import Path

from ..plans import Group, Plan
from ..record import read
from ..routes import Routes
from . import advice, commits, errors, keys, messages, operations, paths, rows, servers, views
from .history import History
from .requests import Requests
from .timeline import Timeline
from .verdict import Verdict, rule

TROUBLE = ("was dropped from the view", "cannot reach a majority")


def _timeline(folder: Path) -> Timeline:
    return Timeline(read(folder / "faults.jsonl"))


def judge_servers(plan: Plan, folder: Path) -> dict[str, Verdict]:
    gauges = list(read(folder / "gauges.jsonl"))
    return rule(servers.JUDGES + advice.JUDGES, servers.Servers(plan, _timeline(folder), gauges))


def read_history(group: Group, folder: Path) -> History:
    files = {path.stem: read(path) for path in (folder / "history" / group.name).glob("s*.jsonl")}
    return History(group, _timeline(folder), files)


def judge_group(plan: Plan, group: Group, folder: Path) -> dict[str, Verdict]:
    history = read_history(group, folder)
    verdicts = rule(views.JUDGES + messages.JUDGES + commits.JUDGES + paths.JUDGES, history)
    verdicts |= rule(operations.GROUP_JUDGES, history)
    if plan.padding and len(group.roster) >= rows.SMALLEST:
        changes = {
            server: [(history.timeline.at(wall), change) for wall, change in own]
            for server, own in Routes(folder).changes(group.name).items()
        }
        verdicts["over-rows"] = rows.count(history, changes)
    return verdicts


def judge_cache(plan: Plan, folder: Path) -> dict[str, Verdict]:
    timeline = _timeline(folder)
    warnings = []
    for log in folder.glob("logs/*.log"):
        for text in log.read_text().splitlines():
            if any(trouble in text for trouble in TROUBLE):
                line = json.loads(text)
                wall = datetime.fromisoformat(line["timestamp"]).timestamp()
                warnings.append((timeline.at(wall), log.stem, line["group"]))
    lines = (line for path in folder.glob("requests/*.jsonl") for line in read(path))
    return rule(
        keys.JUDGES + errors.JUDGES + operations.CACHE_JUDGES, Requests(plan, timeline, lines, warnings)
    )
