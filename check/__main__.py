"""Runs fleets side by side under load and faults, and judges what their clients recorded."""

import argparse
import json
import secrets
import shlex
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import plans, report
from .judge import audit, heavy, paths
from .judge import folder as judges
from .judge.verdict import Verdict

PRIVATE = ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
SECONDS = {"short": 0, "crowded": 0, "full": 30 * 60}
FULL_FAULTS = 500
AUDIT = Path("../shared/audit/audit")


def _part(text: str) -> tuple[int, int]:
    first, step = map(int, text.split("/"))
    if not 1 <= first <= step:
        raise argparse.ArgumentTypeError("N must be from 1 to M")
    return first, step


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="check/run", description=__doc__)
    add = parser.add_argument
    forms = "short: each bout once. crowded: most of them, in eight fleets at once. full: 30 minutes a batch"
    add("form", choices=plans.FORMS, help=forms)
    add("--seconds", type=int, help="go on for this long instead")
    add(
        "--seed",
        type=int,
        default=secrets.randbits(32),
        help="for the faults and the load; default: a new one",
    )
    add("--only", nargs="+", metavar="FLEET", help="run only these fleets")
    add("--part", type=_part, default=(1, 1), metavar="N/M", help="run every Mth batch, from the Nth")
    add("--merge", nargs="+", type=Path, metavar="DIR", help="run nothing, and add up these parts' verdicts")
    add("--bouts", nargs="+", default=[], metavar="BOUT", help="play only these bouts")
    add("--out", type=Path, help="where to keep the record; default: under target/check, if anything fails")
    # Gains: a kept record is judged without being driven again; the time saved was not measured. Off because it tests
    # no build. Turn it on after a change to a judge. See journal/outside-check.md.
    add("--judge", action="store_true", help="run nothing, and judge the record in --out again")
    # Gains: the documents show this run. There is no figure to measure. Off because it rewrites them. Turn it on for a
    # full run that is to be the recorded one. See journal/outside-check.md.
    add("--publish", action="store_true", help=f"put the figures in {report.PROMISES}, whatever they are")
    return parser.parse_args()


def _drive(fleets: list[plans.Plan], out: Path, arguments: argparse.Namespace) -> None:
    programs = out / "programs"  # copies, so that a build meanwhile changes nothing
    programs.mkdir(parents=True)
    for name in ("viewsync", "viewsync-cache"):
        shutil.copy(Path("target/release", name), programs)
    seconds = SECONDS[arguments.form] if arguments.seconds is None else arguments.seconds
    git = ["git", "describe", "--always", "--dirty", "--exclude=*"]
    commit = subprocess.getoutput(shlex.join(git))
    print(f"seed {arguments.seed}, recording in {out}", flush=True)
    began, failed = time.monotonic(), []
    for number in sorted({plan.batch for plan in fleets}):
        batch, drivers = [plan for plan in fleets if plan.batch == number], []
        for plan in batch:
            details = (arguments.form, plan.name, out / plan.name, programs, arguments.seed, seconds)
            command = [*PRIVATE, sys.executable, "-m", "check.drive", *map(str, details), *arguments.bouts]
            drivers.append(subprocess.Popen(command))
        failed += [plan.name for plan, driver in zip(batch, drivers) if driver.wait()]
    if failed:
        sys.exit(f"could not finish driving {', '.join(failed)}")
    took = round(time.monotonic() - began)
    run = {"commit": commit, "seed": arguments.seed, "seconds": took}
    (out / "run.json").write_text(json.dumps(run | {"form": arguments.form, "bouts": arguments.bouts}))
    print(f"drove {len(fleets)} fleets for {took} s", flush=True)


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
                jobs.append((where, pool.submit(judges.judge_group, plan, group, folder)))
                if AUDIT.exists():
                    jobs.append((where, pool.submit(audit.audit_group, AUDIT.resolve(), group, folder)))
    verdicts = defaultdict(dict)
    for where, job in jobs:
        for name, verdict in job.result().items():
            verdicts[name][where] = verdict
    return verdicts


def _merge(parts: list[Path], form: str, fleets: list[plans.Plan]) -> tuple[report.Verdicts, dict]:
    """The parts of one run, which is only as long as the shortest of them."""
    runs = [json.loads((part / "run.json").read_text()) for part in parts]
    verdicts: report.Verdicts = defaultdict(dict)
    for part in parts:
        for name, each in json.loads((part / "verdicts.json").read_text()).items():
            for where, found in each.items():
                if where in verdicts[name]:
                    sys.exit(f"{where} is in two parts")
                verdicts[name][where] = Verdict(**found | {"figures": Counter(found["figures"])})
    if missing := [plan.name for plan in fleets if plan.name not in verdicts["probes"]]:
        sys.exit(f"no part has {', '.join(missing)}")
    if any(run["form"] != form or run["bouts"] for run in runs):
        sys.exit("a part ran another form, or only some bouts")
    if len({run["commit"] for run in runs}) > 1:
        sys.exit("the parts ran different commits")
    seeds = ", ".join(dict.fromkeys(str(run["seed"]) for run in runs))
    return verdicts, runs[0] | {"seed": seeds, "seconds": min(run["seconds"] for run in runs)}


def _shortfalls(verdicts: dict[str, dict[str, Verdict]], run: dict, whole: bool) -> list[str]:
    """What makes a run too thin to count, even if nothing is broken."""
    loaded = ("stable-means-saved", "no-seat-sold-twice", "heard-once-in-order", "sold-seats-are-invalidated")
    idle = [where for name in loaded for where, each in verdicts.get(name, {}).items() if not each.checked]
    found = [f"{where} did no work" for where in idle]
    if whole:  # a shorter run may find no case for some judges
        totals = {name: report.total(each) for name, each in verdicts.items()}
        found += [
            f"{n} had no case" for n, t in totals.items() if not t.checked and not n.startswith("audit")
        ]
        lasting = {w: v for w, v in verdicts["no-creep"].items() if not plans.find("full", w).spares_nobody}
        found += [f"no process of {w} lived long" for w, v in lasting.items() if not v.checked]
        for where, verdict in verdicts["heavy-traffic"].items():
            found += [f"{where} met too few in heavy traffic: {kind}" for kind in heavy.lacking(verdict)]
        found += [f"{name} left out too many" for name, t in totals.items() if paths.too_many_left_out(t)]
        if totals["probes"].figures["faults"] < FULL_FAULTS or run["seconds"] < SECONDS["full"]:
            found.append("it had too few faults, or ended early")
    return found


def _run(fleets: list[plans.Plan], out: Path, arguments: argparse.Namespace) -> tuple[report.Verdicts, dict]:
    if not arguments.judge:
        _drive(fleets, out, arguments)
    began = time.monotonic()
    verdicts = _judge(fleets, out)
    (out / "verdicts.json").write_text(json.dumps(verdicts, default=vars, indent=1))
    print(f"judged in {time.monotonic() - began:.0f} s, {'with' if AUDIT.exists() else 'without'} the audit")
    return verdicts, json.loads((out / "run.json").read_text())


def main() -> None:
    arguments = _arguments()
    form, (first, step) = plans.FORMS[arguments.form], arguments.part
    named = (plan for plan in form if plan.name in (arguments.only or [plan.name]))
    if not (fleets := [plan for plan in named if (plan.batch - first) % step == 0]):
        sys.exit("no fleet matches --only and --part")
    out = (arguments.out or Path(f"target/check/{arguments.form}-{arguments.seed}")).resolve()
    parts = arguments.merge
    verdicts, run = _merge(parts, arguments.form, fleets) if parts else _run(fleets, out, arguments)
    print(report.as_text(verdicts))
    is_narrowed = arguments.seconds is not None or arguments.bouts or len(fleets) < len(form)
    failures = [f"{name} is broken" for name, each in verdicts.items() if report.total(each).broken]
    failures += _shortfalls(verdicts, run, arguments.form == "full" and not is_narrowed)
    if arguments.publish:
        report.publish(verdicts, run, failures)
    if failures:
        sys.exit(f"FAILED: {'; '.join(failures)}" + ("" if parts else f". The record is in {out}"))
    if not (arguments.out or parts):
        shutil.rmtree(out)
    print("ok")


if __name__ == "__main__":
    main()
