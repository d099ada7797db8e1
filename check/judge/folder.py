"""Reads a fleet's folder, and puts each part of it before its judges."""

import json
import subprocess
from datetime import datetime
from pathlib import Path

from ..plans import MISFORCED, Group, Plan
from ..record import read
from ..shapes import Shapes
from . import errors, grids, keys, messages, operations, servers, views
from .history import History
from .requests import Requests
from .timeline import Timeline
from .verdict import Verdict, rule

TROUBLE = ("was dropped from the view", "cannot reach a majority")
# These take one epoch to end before the next begins, which a mistaken `force` makes untrue.
NEED_ONE_PRIMARY = (views.new_epochs, views.barriers)


def _timeline(folder: Path) -> Timeline:
    return Timeline(read(folder / "faults.jsonl"))


def judge_servers(plan: Plan, folder: Path) -> dict[str, Verdict]:
    gauges = list(read(folder / "gauges.jsonl"))
    return rule(servers.JUDGES, servers.Servers(plan, _timeline(folder), gauges))


def judge_group(plan: Plan, group: Group, folder: Path) -> dict[str, Verdict]:
    files = {path.stem: read(path) for path in (folder / "history" / group.name).glob("s*.jsonl")}
    history = History(group, _timeline(folder), files)
    judges = views.JUDGES + messages.JUDGES + operations.GROUP_JUDGES
    verdicts = rule([j for j in judges if group.name != MISFORCED or j not in NEED_ONE_PRIMARY], history)
    if plan.padding:
        changes = [(history.timeline.at(wall), shape) for wall, shape in Shapes(folder).changes(group.name)]
        verdicts["on-a-grid"] = grids.count(history, changes)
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


def audit_group(program: Path, group: Group, folder: Path) -> dict[str, Verdict]:
    """A second opinion, from an auditor that reads the same histories."""
    command = [program, "--json", *["--uniform"] * group.safe, folder / "history" / group.name]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode not in (0, 1) or not done.stdout:
        return {"audit": Verdict(1, 1, [done.stderr])}
    return {
        f"audit: {name}": Verdict(found["checked"], found["violations"], found["evidence"])
        for name, found in json.loads(done.stdout)["promises"].items()
    }
