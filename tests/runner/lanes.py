"""What there is to run. A lane is one command, which gets cores of its own."""

import json
import re
import subprocess
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

BUILD_TESTS = ["cargo", "test", "--workspace", "--locked", "--no-run"]
BUILD_RELEASE = ["cargo", "build", "--workspace", "--locked", "--release"]
MANY_TESTS = 50


@dataclass
class Lane:
    name: str
    command: list[str]
    cores: int = 2
    minutes: float = 1  # a rough length, so that the longest lanes can start first
    crowd: int = 1  # how many Rust tests run at once for each core
    needs: list[str] = field(default_factory=list)  # Debian packages
    build: str = ""  # a command that runs beside the main builds, before any lane
    is_soak: bool = False  # It runs only with --all.
    is_simulated: bool = False  # It reads no real clock, so it runs beside the builds.
    followers: Callable[[], list["Lane"]] = list  # lanes that start once it has passed
    folder: Path = Path()
    env: dict[str, str] = field(default_factory=dict)


DOC_TESTS = Lane("rust/doc", ["cargo", "test", "--workspace", "--locked", "--doc", "--no-fail-fast"])


def _header(path: Path) -> dict[str, str]:
    """docs/testing.md explains it."""
    return dict(re.findall(r"^(?:#|//) (needs|build|cores|minutes|parts|crowd|soak|simulated):(.*)$", path.read_text(), re.MULTILINE))


def of_script(path: Path) -> list[Lane]:
    """One lane, or one for each of its parts."""
    header = _header(path)
    cores, minutes = int(header.get("cores", Lane.cores)), float(header.get("minutes", Lane.minutes))
    whole = Lane(str(path), [str(path)], cores, minutes, needs=header.get("needs", "").split())
    whole.build = header.get("build", "").strip()
    whole.is_soak, whole.is_simulated = "soak" in header, "simulated" in header
    if "parts" not in header:
        return [whole]
    parts = int(header["parts"])
    return [
        replace(whole, name=f"{path}/{part}", command=[str(path), str(part), str(parts)])
        for part in range(1, parts + 1)
    ]


def test_binaries() -> list[Lane]:
    """Every binary that `cargo test --workspace` would run, in the folder where it would run it."""
    built = subprocess.check_output([*BUILD_TESTS, "--quiet", "--message-format=json"], text=True)
    lanes = []
    for message in map(json.loads, built.splitlines()):
        if (binary := message.get("executable")) and message["profile"]["test"]:
            crate, target = Path(message["manifest_path"]).parent, message["target"]
            name = f"rust/{crate.name}/{'lib' if 'lib' in target['kind'] else target['name']}"
            # A binary runs one test for each core, and most tests of real servers spend their time waiting.
            count = subprocess.check_output([binary, "--list"], text=True).count(": test\n")
            cores, minutes = (6, 3) if "test" in target["kind"] and count >= MANY_TESTS else (4, 0.5)
            env = {"CARGO_MANIFEST_DIR": str(crate)}
            header = _header(Path(target["src_path"]))
            cores, minutes = int(header.get("cores", cores)), float(header.get("minutes", minutes))
            crowd = int(header.get("crowd", Lane.crowd))
            lanes.append(Lane(name, [binary], cores, minutes, crowd, is_simulated="simulated" in header, folder=crate, env=env))
    return lanes
