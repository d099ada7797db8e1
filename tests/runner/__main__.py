"""Builds everything, and then runs the Rust tests and tests/*.sh side by side, each on cores of its own."""

import argparse
import functools
import os
import re
import signal
import sys
import time
from pathlib import Path

import lanes
import packages
from lanes import Lane
from schedule import LOGS, Run, run_all

LINES_OF_A_FAILURE, LINES_OF_REASONS = 150, 12


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./test", description=__doc__)
    add = parser.add_argument
    add("--install", action="store_true", help="install the scripts' tools (Debian or Ubuntu), and skip nothing")
    add("--all", action="store_true", help="run the soaks too")
    add("--lint", action="store_true", help="run .ci/lint-*.sh too")
    add("words", nargs="*", metavar="LANE", help="run only lanes whose names begin so, such as rust/ or tests/lab")
    return parser.parse_args()


def report(run: Run) -> None:
    output = run.log.read_text(errors="replace")
    times = f"{run.seconds:4.0f} s on {len(run.cores):2} cores, {run.cpu_seconds:4.0f} s of CPU"
    counts = re.findall(r"^(test result: \w+\. \d+ passed; \d+ failed)", output, re.MULTILINE)
    verdict = "ok" if run.passed else "FAILED"
    print(f"{verdict:7} {run.lane.name:40} {times}  {counts[0] if len(counts) == 1 else ''}".rstrip())
    if not run.passed:
        for line in output.splitlines()[-LINES_OF_A_FAILURE:]:
            print(f"    | {line}")


def reasons(output: str) -> list[str]:
    """Each failed Rust test with its panic, or each failed script with its verdict, or else the last lines."""
    lines = []
    for test in re.findall(r"^test (\S+).* \.\.\. FAILED", output, re.MULTILINE):
        panic = re.search(rf"^thread '{re.escape(test)}'.* panicked at (.*)\n(.*)", output, re.MULTILINE)
        lines += [test, *(["  " + " ".join(panic.groups())] if panic else [])]
    return lines or re.findall(r"^FAILED  (.*)", output, re.MULTILINE) or output.strip().splitlines()[-3:]


def list_failures(runs: list[Run]) -> int:
    """It says enough to begin with, since a CI service may keep only the end of the output."""
    failed = [run for run in runs if not run.passed]
    for run in failed:
        print(f"FAILED  {run.lane.name}: exit {run.process.returncode}, see {run.log}")
        for line in reasons(run.log.read_text(errors="replace"))[:LINES_OF_REASONS]:
            print(f"          {line[:300]}")
    return len(failed)


def main() -> int:
    options, began = arguments(), time.monotonic()
    for each in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(each, lambda number, _: sys.exit(128 + number))
    words = tuple(options.words or [""])

    paths = [*Path("tests").glob("*.sh"), *(Path(".ci").glob("lint-*.sh") if options.lint else [])]
    scripts = [lane for path in sorted(paths) for lane in lanes.of_script(path) if lane.name.startswith(words)]
    scripts = [lane for lane in scripts if options.all or not lane.is_soak]
    if options.install:
        packages.install(sorted({package for lane in scripts for package in lane.needs}))

    @functools.cache
    def chosen() -> list[Lane]:
        return [lane for lane in [*scripts, *lanes.test_binaries(), lanes.DOC_TESTS] if lane.name.startswith(words)]

    def simulated() -> list[Lane]:
        return [lane for lane in chosen() if lane.is_simulated and not packages.missing(lane.needs)]

    # A build ends on a few cores. Lints and simulations fill the rest, and later would starve real servers.
    builds = [Lane("build/release", lanes.BUILD_RELEASE), Lane("build/tests", lanes.BUILD_TESTS, followers=simulated)]
    steps = {lane.build for lane in scripts if lane.build and not packages.missing(lane.needs)}
    builds += [Lane(f"build/{step.split()[0]}", step.split()) for step in sorted(steps)]
    lints = [lane for lane in scripts if lane.name.startswith(".ci/") and not packages.missing(lane.needs)]
    print(f"Building, which takes a few minutes the first time. All output goes to {LOGS}.")
    early = run_all([*builds, *lints], report, share_cores=True)
    if list_failures([run for run in early if run.lane in builds]):
        return 1
    os.sync()  # Or the first lanes' syncs would wait behind gigabytes of the builds' output.

    if unknown := [word for word in words if not any(lane.name.startswith(word) for lane in chosen())]:
        sys.exit(f"no lane's name begins with {' or '.join(unknown)}")
    skipped = {lane.name: lacking for lane in chosen() if (lacking := packages.missing(lane.needs))}
    runs = [run for run in early if run.lane not in builds]
    done = {*skipped, *(run.lane.name for run in runs)}
    runs += run_all([lane for lane in chosen() if lane.name not in done], report)

    print()
    for name, lacking in skipped.items():
        print(f"SKIPPED {name} for lack of {' '.join(lacking)}, which ./test --install installs")
    for run in runs:
        for line in re.findall(r"^NOTICE  .*", run.log.read_text(errors="replace"), re.MULTILINE):
            print(line[:300])
    failed = list_failures(runs)
    took = time.monotonic() - began
    print(f"lanes: {len(runs) - failed} passed, {failed} failed, {len(skipped)} skipped, in {took:.0f} s")
    return 1 if failed or (skipped and options.install) else 0


sys.exit(main())
