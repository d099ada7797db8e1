"""The servers as processes: what they use, and what the driver's probes found."""

from collections import defaultdict
from dataclasses import dataclass
from statistics import median

from ..plans import Plan
from ..record import SECOND
from .timeline import Timeline
from .verdict import Verdict

MIB = 1 << 20
LARGEST_MESSAGE = 256 << 10
MOST_RSS = 128 * MIB  # five groups' budgets, the 64 MiB that clients share, and the program
LONG_LIFE = 300 * SECOND
LONG_RELOAD = 30 * SECOND
# The most by which a long life's last quarter may exceed its second. The first is for warming up.
CREEP = {"rss": 4 * MIB, "descriptors": 4, "disk": 4096}
LONGEST_LOG = 65 * MIB  # a small durable group's log may grow so far between checkpoints


@dataclass
class Servers:
    plan: Plan
    timeline: Timeline
    gauges: list[dict]


def _most(verdict: Verdict, name: str, value: float) -> None:
    verdict.figures[f"most {name}"] = max(verdict.figures[f"most {name}"], round(value))


def bounded(servers: Servers, verdict: Verdict):
    budget = servers.plan.budget_mib
    spare = 3 * (budget < 4)  # largest messages, beyond one for each member
    plan = servers.plan  # while a group moves, any of the fleet's servers may be in its view
    sizes = {g.name: len(plan.servers if plan.operated else g.roster) for g in plan.groups}
    allowed = {name: budget * MIB + (size + spare) * LARGEST_MESSAGE for name, size in sizes.items()}
    for gauge in servers.gauges + servers.timeline.lines["gauge"]:
        within = all(gauge["groups"].get(group, 0) <= limit for group, limit in allowed.items())
        verdict.expect(within and gauge.get("peak", 0) <= MOST_RSS, "%s", gauge)
        _most(verdict, f"KiB in a group of {budget} MiB", max(gauge["groups"].values(), default=0) / 1024)
    for gauge in servers.gauges:
        _most(verdict, "KiB resident", gauge["peak"] / 1024)
        _most(verdict, "descriptors", gauge["descriptors"])
        _most(verdict, "bytes on disk", gauge["disk"])
    # Or a renamed metric, or a sampler that had died, would pass.
    lately = [gauge for gauge in servers.gauges if gauge["t"] > servers.timeline.end - LONG_LIFE]
    for group in allowed:
        verdict.expect(any(gauge["groups"].get(group) for gauge in lately), "no late gauge for %s", group)


def no_creep(servers: Servers, verdict: Verdict):
    lives = defaultdict(list)
    logs = sum(group.durable for group in servers.plan.groups) * LONGEST_LOG
    for gauge in servers.gauges:
        lives[gauge["server"], gauge["pid"]].append(gauge)
    for life, gauges in lives.items():
        if gauges[-1]["t"] - gauges[0]["t"] < LONG_LIFE:
            continue
        quarter = len(gauges) // 4
        for name, allowed in (CREEP | {"disk": CREEP["disk"] + logs}).items():
            early, late = (
                median(g[name] for g in part) for part in (gauges[quarter : 2 * quarter], gauges[-quarter:])
            )
            verdict.expect(late - early <= allowed, "%s: %s grew from %s to %s", life, name, early, late)
            _most(verdict, f"growth in {name}", late - early)
        _most(verdict, "seconds lived", (gauges[-1]["t"] - gauges[0]["t"]) / SECOND)


def probes(servers: Servers, verdict: Verdict):
    for probe in servers.timeline.lines["probe"]:
        verdict.expect(probe["ok"], "%s at t=%s: %s", probe["name"], probe["t"], probe["detail"])
        _most(verdict, "ms to mend", probe.get("took", 0) * 1000)
    for fault in servers.timeline.faults:
        verdict.figures["faults"] += 1
        verdict.figures[fault["kind"]] += 1
    verdict.figures["edits"] = len(servers.timeline.lines["edit"])
    verdict.figures["forced"] = sum(force["status"] == 0 for force in servers.timeline.lines["force"])


def exit_codes(servers: Servers, verdict: Verdict):
    """Each command's exit code is one that the state of the fleet allowed, and a failure gives a reason."""
    for line in servers.timeline.lines["command"]:
        true = line["status"] in (line["expect"] or (0, 1, 3))
        verdict.expect(true and (line["status"] == 0 or line["said"].strip()), "%s", line)
        verdict.figures[f"{line['arguments'][0]} {'failed' if line['status'] else 'succeeded'}"] += 1


def reloads_take_effect(servers: Servers, verdict: Verdict):
    """Once `reload` has succeeded, the views match the rosters, and the timeout is the file's.

    With no fault in force it does not take long, even if it undoes a move that is half made.
    """
    for line in servers.timeline.lines["reloaded"]:
        verdict.expect(not line["astray"], "%s", line)
    for line in servers.timeline.lines["command"]:
        if line["arguments"][0] == "reload" and line["expect"] == [0]:
            verdict.expect(line["t"] - line["began"] < LONG_RELOAD, "it took too long: %s", line)
    for line in servers.timeline.lines["timeout"]:
        verdict.expect(line["dropped"] != line["long"], "%s", line)
        verdict.figures["timeouts"] += 1


JUDGES = [bounded, no_creep, probes, exit_codes, reloads_take_effect]
