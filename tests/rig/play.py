"""Plays one script in private namespaces and a folder of its own, and turns its verdict into an exit status."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from .waits import CannotRun, Missed, Unequipped, need, until

# Whether the bug showed, and a line that says what was seen.
Test = Callable[[], tuple[object, str]]

CONTROL = os.environ.get("CONTROL") == "1"
CASE = os.environ.get("CASE", "")
ROOT = Path(__file__).resolve().parents[2]
BIN = Path(sys.argv[1] if sys.argv[1:] else ROOT / "target/release").resolve()
_FOLDER = os.environ.get("RIG_FOLDER")  # set only inside the namespaces
WORK = Path(_FOLDER or "", "work")
_STATUSES = _HOLDS, _SHOWS, _NOT_PLAYED, _UNEQUIPPED, _MISSED = range(5)
_FROM_INSIDE = 10  # added to those, so that a failure of `unshare` or Python cannot pass for a verdict
_GRACE_SECONDS = 60

undo: list[Callable[[], object]] = []


def sh(script: str) -> str:
    done = subprocess.run(["sh", "-ec", script], capture_output=True, text=True)
    need(done.returncode == 0, f"{script}: {done.stderr}")
    return done.stdout


def show(title: str, lines: str | list[str], most: int = 6) -> None:
    lines = lines.splitlines() if isinstance(lines, str) else lines
    print(f"{title}:", *(f"    {it[:260]}" for it in lines[:most]), sep="\n")


def released_programs(release: str = "0.3.0") -> Path:
    variable = {"0.3.0": "OLD_BIN", "0.4.0": "LAST_BIN"}[release]
    if variable not in os.environ:
        raise Unequipped(f"{variable} must be the folder of {release}'s programs")
    return Path(os.environ[variable])


def need_device(path: str) -> None:
    if not os.access(path, os.W_OK):
        raise Unequipped(f"{path} cannot be written")


def clean_up() -> None:
    """Takes down what has been mounted, the latest first."""
    while undo:
        with contextlib.suppress(CannotRun, OSError):
            undo.pop()()


def main(
    test: Test,
    seconds: int = 115,
    *,
    on_disk: bool = False,
    prepare: Callable[[Path], object] | None = None,
    python: Path | None = None,
) -> NoReturn:
    """Calls `test` in WORK, which is in memory unless `on_disk`, so that other scripts cannot slow its syncs.

    `prepare` runs first, while there is still a network, and what it puts in its folder appears in WORK.
    """
    if _FOLDER:
        _play_inside(test, seconds, on_disk)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(_NOT_PLAYED))
    with tempfile.TemporaryDirectory(prefix="rig-", ignore_cleanup_errors=True) as folder:
        try:
            need(os.access(BIN / "viewsync-cache", os.X_OK), f"{BIN} lacks the programs")
            Path(folder, "prepared").mkdir()
            if prepare:
                prepare(Path(folder, "prepared"))
            status = _enter_namespaces(folder, seconds, python) - _FROM_INSIDE
            need(status in _STATUSES, "the private namespaces failed")
        except Exception as error:
            status, line = _give_up(error)
            print(line)
    sys.exit(status)


def _give_up(error: Exception) -> tuple[int, str]:
    statuses: dict[type, int] = {Unequipped: _UNEQUIPPED, Missed: _MISSED}
    return statuses.get(type(error), _NOT_PLAYED), f"COULD NOT RUN: {error!r}"


def _enter_namespaces(folder: str, seconds: int, python: Path | None) -> int:
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    unshare += ["--map-root-user"] if os.geteuid() else []
    if subprocess.run([*unshare, "true"]).returncode:
        raise Unequipped("no private namespaces")
    # Replies are text, so to compare one with bytes is a mistake that would hide a bug. `-bb` makes it an error.
    interpreter = [str(python), "-Bu"] if python else [sys.executable, "-Bubb"]
    env = {name: value for name, value in os.environ.items() if name != "VIEWSYNC_FLEET"}
    env |= {"RIG_FOLDER": folder, "RUST_BACKTRACE": "0", "TZ": "UTC", "PATH": env["PATH"] + ":/usr/sbin:/sbin"}
    env |= {"PYTHONPATH": f"{ROOT}/tests:{ROOT}/clients/python", "PYTHONDONTWRITEBYTECODE": "1"}
    command = [*unshare, *interpreter, os.path.abspath(sys.argv[0]), str(BIN)]
    return subprocess.run(command, env=env, timeout=seconds + _GRACE_SECONDS).returncode


def _play_inside(test: Test, seconds: int, on_disk: bool) -> NoReturn:
    assert os.getpid() == 1, "RIG_FOLDER is set outside the namespaces"
    signal.signal(signal.SIGALRM, lambda *_: need(False, "out of time"))
    signal.alarm(seconds)
    try:
        WORK.mkdir()
        sh("ip link set lo up" + ("" if on_disk else f"; mount -t tmpfs -o size=8g none {WORK}"))
        shutil.copytree(WORK.with_name("prepared"), WORK, symlinks=True, dirs_exist_ok=True)
        os.chdir(WORK)
        shows, words = test()
        status, line = (_SHOWS, f"BUG: {words}") if shows else (_HOLDS, f"OK: {words}")
    except Exception as error:
        traceback.print_exc()
        status, line = _give_up(error)
    signal.alarm(0)
    # Threads that are still at work will fail now, and the verdict must be the last line.
    output, sys.stdout = sys.stdout, open(os.devnull, "w")
    sys.stderr = sys.stdout
    try:
        _end_every_process()
        if status != _HOLDS or os.environ.get("LOGS"):
            for log in sorted(WORK.glob("*.log")) + sorted(WORK.glob("fleet*/*.log")):
                lines = log.read_text(errors="replace").splitlines()[-int(os.environ.get("LOGS", 8)) :]
                print(f"--- {log.relative_to(WORK)}", *(it[:260] for it in lines), sep="\n", file=output)
        clean_up()
    finally:
        print(" ".join(line.split()), file=output, flush=True)
        os._exit(_FROM_INSIDE + status)


def _end_every_process() -> None:
    """Those of this script's own PID namespace. They let go of their disks, and their CPU time is counted as ours."""

    def are_all_gone() -> bool:
        try:
            os.kill(-1, signal.SIGKILL)
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
        except (ProcessLookupError, ChildProcessError):
            return True
        return False

    until(are_all_gone, 40, 0.01)
