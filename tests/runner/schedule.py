"""Runs lanes side by side. No two share a core, since a starved server shows faults that are not there."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from lanes import Lane

LOGS = Path("target/test-logs")


@dataclass
class Run:
    lane: Lane
    cores: list[int]
    log: Path
    process: subprocess.Popen
    began: float
    seconds: float = 0
    cpu_seconds: float = 0

    @property
    def passed(self) -> bool:
        return self.process.returncode == 0


def _start(lane: Lane, cores: list[int]) -> Run:
    log = LOGS / f"{lane.name.lstrip('.').replace('/', '-')}.log"
    LOGS.mkdir(parents=True, exist_ok=True)
    with log.open("w") as output:
        process = subprocess.Popen(
            ["taskset", "--cpu-list", ",".join(map(str, cores)), *["nice"] * lane.is_simulated, *lane.command],
            cwd=lane.folder,
            env={"RUST_TEST_THREADS": str(lane.crowd * len(cores))} | os.environ | lane.env,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    return Run(lane, cores, log, process, time.monotonic())


def _kill(run: Run) -> None:
    """Ends whatever is left of a lane, paused servers included."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(run.process.pid, signal.SIGKILL)


def run_all(lanes: list[Lane], report: Callable[[Run], None], *, share_cores: bool = False) -> list[Run]:
    """Starts each lane once enough cores are free, the longest first, and reports each as it ends."""
    free = sorted(os.sched_getaffinity(0))
    most = len(free)
    waiting = sorted(lanes, key=lambda lane: (-lane.minutes, -lane.cores))
    running: dict[int, Run] = {}
    ended = []
    try:
        while waiting or running:
            for lane in list(waiting):
                count = 0 if share_cores else min(lane.cores, most)
                if count > len(free):
                    break
                run = _start(lane, free if share_cores else free[:count])
                free = free[count:]
                running[run.process.pid] = run
                waiting.remove(lane)
            pid, status, usage = os.wait4(-1, 0)
            if pid not in running:  # an orphan, which a container's first process inherits
                continue
            run = running.pop(pid)
            _kill(run)
            run.process.returncode = os.waitstatus_to_exitcode(status)
            run.seconds, run.cpu_seconds = time.monotonic() - run.began, usage.ru_utime + usage.ru_stime
            free = sorted({*free, *run.cores})
            ended.append(run)
            report(run)
            waiting += run.lane.followers() if run.passed else []
    finally:
        for run in running.values():
            _kill(run)
            print(f"STOPPED {run.lane.name}: see {run.log}")
    return ended
