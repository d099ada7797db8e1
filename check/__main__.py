"""Runs fleets side by side under load and faults, and judges what their clients recorded."""

import argparse
import json
import secrets
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import plans
from .judge import folder as judges
from .judge.verdict import Verdict

PRIVATE = ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
SECONDS = {"short": 0, "full": 30 * 60}
AUDIT = Path("../shared/audit/audit")


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check/run", description=__doc__)
    add = parser.add_argument
    add("form", choices=plans.FORMS, help="short: each kind of bout once. full: more fleets, for 30 minutes")
    add("--seconds", type=int, help="go on for this long instead")
    add(
        "--seed",
        type=int,
        default=secrets.randbits(32),
        help="for the faults and the load; default: a new one",
    )
    add("--only", nargs="+", metavar="FLEET", help="run only these fleets")
    add("--out", type=Path, help="where to keep the record; default: under target/check, if anything fails")
    add("--judge", action="store_true", help="run nothing, and judge the record in --out again")
    return parser.parse_args()


def _drive(fleets: list[plans.Plan], out: Path, arguments: argparse.Namespace) -> None:
    programs = out / "programs"  # copies, so that a build meanwhile changes nothing
    programs.mkdir(parents=True)
    for name in ("viewsync", "viewsync-cache"):
        shutil.copy(Path("target/release", name), programs)
    seconds = SECONDS[arguments.form] if arguments.seconds is None else arguments.seconds
    print(f"seed {arguments.seed}, recording in {out}", flush=True)
    began, drivers = time.monotonic(), []
    for plan in fleets:
        details = map(str, (arguments.form, plan.name, out / plan.name, programs, arguments.seed, seconds))
        drivers.append(subprocess.Popen([*PRIVATE, sys.executable, "-m", "check.drive", *details]))
    failed = [plan.name for plan, driver in zip(fleets, drivers) if driver.wait()]
    if failed:
        sys.exit(f"could not finish driving {', '.join(failed)}")
    print(f"drove {len(fleets)} fleets for {time.monotonic() - began:.0f} s", flush=True)


def _judge(fleets: list[plans.Plan], out: Path) -> dict[str, dict[str, Verdict]]:
    """Each judge's verdict on each fleet or group."""
    jobs = []
    with ProcessPoolExecutor() as pool:
        for plan in fleets:
            folder = out / plan.name
            jobs.append((plan.name, pool.submit(judges.judge_servers, plan, folder)))
            if plan.cache:
                jobs.append((plan.name, pool.submit(judges.judge_cache, plan, folder)))
                continue
            for group in plan.groups:
                where = f"{plan.name}/{group.name}"
                jobs.append((where, pool.submit(judges.judge_group, group, folder)))
                if AUDIT.exists():
                    jobs.append((where, pool.submit(judges.audit_group, AUDIT.resolve(), group, folder)))
    verdicts = defaultdict(dict)
    for where, job in jobs:
        for name, verdict in job.result().items():
            verdicts[name][where] = verdict
    return verdicts


def _report(name: str, verdicts: dict[str, Verdict]) -> bool:
    checked = sum(verdict.checked for verdict in verdicts.values())
    broken = sum(verdict.broken for verdict in verdicts.values())
    figures = defaultdict(list)
    for verdict in verdicts.values():
        for figure, value in verdict.figures.items():
            figures[figure].append(value)
    notes = [f"{key} {(max if key.startswith('most') else sum)(values):,}" for key, values in figures.items()]
    result = f"BROKEN {broken:,}" if broken else "held" if checked else "no cases"
    print(f"{name:<28}{result:<12}{checked:>12,}  {'; '.join(notes)}")
    for where, verdict in verdicts.items():
        for evidence in verdict.evidence:
            print(f"    {where}: {evidence}")
    return not broken


def main() -> None:
    arguments = _arguments()
    fleets = [plan for plan in plans.FORMS[arguments.form] if plan.name in (arguments.only or [plan.name])]
    out = (arguments.out or Path(f"target/check/{arguments.form}-{arguments.seed}")).resolve()
    if not arguments.judge:
        _drive(fleets, out, arguments)
    verdicts = _judge(fleets, out)
    (out / "verdicts.json").write_text(json.dumps(verdicts, default=vars, indent=1))
    held = [_report(name, each) for name, each in verdicts.items()]
    # The others may find no case in a short run, but a run in which these found none had no load.
    loaded = ("stable-means-saved", "no-seat-sold-twice")
    if not all(verdict.checked for name in loaded for verdict in verdicts.get(name, {}).values()):
        sys.exit(f"FAILED: some group did no work. The record is in {out}")
    if not all(held):
        sys.exit(f"FAILED. The record is in {out}")
    if not arguments.out:
        shutil.rmtree(out)
    print("ok")


if __name__ == "__main__":
    main()
