"""Fetches and builds what a script's applications need, before it loses its network."""

import contextlib
import fcntl
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import NoReturn

from .play import ROOT, Test, main, sh
from .replicas import APPS, Refused
from .shops import GO_SHOP

Step = Callable[[Path], object]
DEPS = ROOT / "target/rig"
_PYTHON = DEPS / "venv/bin/python"


def main_with_apps(test: Test, seconds: int = 115, *, go: Mapping[str, str] | None = None, extra: Step | None = None) -> NoReturn:
    """Like `main`, on a Python that has redis-py and the client. `go` has the sources of programs to build, by their names."""

    def prepare(work: Path) -> None:
        _install_python()
        build_go(work, go or {}, ROOT / "clients/go")
        if extra:
            extra(work)

    def judge() -> tuple[object, str]:
        try:
            return test()
        except Refused as error:
            return False, f"the client refused the types at the start: {error}"

    main(judge, seconds, prepare=prepare, python=_PYTHON)


def warm_up() -> None:
    """Fetches Python's and Java's packages, and leaves the Go client in the compiler's cache."""
    _install_python()
    with tempfile.TemporaryDirectory() as work:
        build_go(Path(work), {"app": GO_SHOP}, ROOT / "clients/go")
        for project in "examples/java", "tests/cache-libraries/java":
            copy_jars(project, Path(work))


@contextlib.contextmanager
def _alone(job: str) -> Iterator[None]:
    DEPS.mkdir(parents=True, exist_ok=True)
    with open(DEPS / f"{job}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def _install_python() -> None:
    with _alone("python"):
        if not (DEPS / "ready").exists():
            subprocess.check_call([sys.executable, "-m", "venv", DEPS / "venv"])
            subprocess.check_call([_PYTHON, "-m", "pip", "install", "-q", "--disable-pip-version-check", "redis", "msgspec"])
            (DEPS / "ready").touch()


def copy_jars(project: str, work: Path) -> None:
    """Puts a Maven project's dependencies in `jars`."""
    with _alone("maven"):
        sh(f"mvn -q -B -f {ROOT / project} dependency:copy-dependencies -Dmaven.repo.local={DEPS}/maven -DoutputDirectory={work}/jars >&2")


def build_go(work: Path, sources: Mapping[str, str], client: Path) -> None:
    """A source with no `main` defines State, Command, `initial`, `apply` and `look`, and perhaps the `zone` of its times."""
    for name, source in sources.items():
        folder = work / f"{name}.src"
        folder.mkdir()
        needs = (client / "go.mod").read_text().replace("module viewsync", "module app", 1)
        (folder / "go.mod").write_text(f"{needs}\nrequire viewsync v0.0.0\nreplace viewsync => {client}\n")
        shutil.copy(client / "go.sum", folder)
        (folder / "app.go").write_text("package main\n" + source)
        if "func main()" not in source:
            options = ", viewsync.InZone(zone)" * ("var zone" in source)
            (folder / "main.go").write_text((APPS / "main.go.txt").read_text().replace("apply)", f"apply{options})"))
        subprocess.check_call(["nice", "go", "build", "-buildvcs=false", "-o", work / name], cwd=folder)


def released(**go: str) -> Step:
    """Unpacks the clients of 0.2.0 from git, for `old_python`, and builds these Go programs on them."""

    def unpack(work: Path) -> None:
        archive = subprocess.check_output(["git", "archive", "106a1f9c", "clients"], cwd=ROOT)
        subprocess.run(["tar", "-xC", work], input=archive, check=True)
        build_go(work, go, work / "clients/go")

    return unpack


def npm(package: str) -> Step:
    install = "npm install --silent --no-audit --no-fund --ignore-scripts --prefix".split()
    return lambda work: subprocess.check_call([*install, work, package])
