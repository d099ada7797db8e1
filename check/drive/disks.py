"""The servers' data directories, which can be emptied, rolled back or filled."""

import hashlib
import json
import random
import shutil
import subprocess
import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from ..record import now

ROOM, FILES = 1 << 30, 256


def _noted_roster(note: Path) -> list[str] | None:
    """A note is a line of JSON, and a line with its checksum."""
    with suppress(FileNotFoundError, ValueError):
        text, checksum = note.read_bytes().splitlines()
        if zlib.crc32(text) == int(checksum, 16):
            return json.loads(text)["configuration"]["roster"]
    return None


class Disks:
    def __init__(self, folder: Path, servers: list[str], fillable: bool):
        self._folder, self._servers = folder, servers
        self._damage: dict[str, str] = {}  # what has been done to each server's saves since it last started
        self._copied: dict[str, int] = {}  # when the "old" and the "recent" disks were
        self._first_seen: dict[bytes, int] = {}  # each saved state, by its digest
        for server in servers:
            self.data_dir(server).mkdir(parents=True)
            if fillable:
                self._mount(server, f"size={ROOM},nr_inodes={FILES}")
                self.data_dir(server).mkdir()

    def data_dir(self, server: str) -> Path:
        return self._folder / "disks" / server / "data"

    def note(self, server: str, group: str) -> Path:
        return self.data_dir(server) / f"{group}.note"

    def noteless(self, servers: Iterable[str], group: str) -> list[str]:
        """A server that cannot write its first note leaves an empty one."""
        notes = {server: self.note(server, group) for server in servers}
        return [server for server, note in notes.items() if not note.exists() or not note.stat().st_size]

    def unaware(self, roster: Sequence[str], group: str) -> list[str]:
        """Those of the roster that have no intact note of exactly that roster."""
        return [server for server in roster if _noted_roster(self.note(server, group)) != sorted(roster)]

    def any_names(self, servers: Iterable[str], group: str, named: str) -> bool:
        """Whether the note of any of these servers has that one on its roster."""
        return any(named in (_noted_roster(self.note(server, group)) or ()) for server in servers)

    def _mount(self, server: str, options: str) -> None:
        command = ["mount", "--options-mode=ignore", "-t", "tmpfs", "-o", options, "disk"]
        subprocess.run([*command, self.data_dir(server).parent], check=True)

    def build_slower(self) -> None:
        source = Path(__file__).with_name("slow_disk.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self._folder / "slow_disk.so", source], check=True)

    def slower(self, server: str) -> dict[str, str]:
        """The environment of a server whose syncs can be slowed."""
        return {"LD_PRELOAD": str(self._folder / "slow_disk.so"), "SLOW_DISK": str(self._folder / f"{server}.slow")}

    def slow(self, server: str, seconds: float) -> None:
        (self._folder / f"{server}.slow").write_bytes(bytes(round(seconds * 1000)))

    def has_birth_times(self, server: str) -> bool:
        """Without them a server cannot tell that its files are copies."""
        return subprocess.check_output(["stat", "-c", "%W", self.data_dir(server)]).strip() != b"0"

    def keep_copies(self, age: str = "old") -> None:
        """These are the "old" or "recent" disks that a server may be restarted on."""
        shutil.rmtree(self._folder / age, ignore_errors=True)
        for server in self._servers:
            with suppress(shutil.Error):  # a file was renamed meanwhile; the rest is copied
                shutil.copytree(self.data_dir(server), self._folder / age / server)
        self._copied[age] = now()

    def prepare(self, server: str, disk: str) -> dict[str, int]:
        """It is "kept", "empty", "old", "recent", or "without GROUP".

        Returns its `places`, but for the damaged ones.
        """
        if disk.startswith("without "):
            self.note(server, disk.removeprefix("without ")).unlink(missing_ok=True)
        elif disk != "kept":
            shutil.rmtree(self.data_dir(server))
        if disk in ("old", "recent"):
            shutil.copytree(self._folder / disk / server, self.data_dir(server))
        self.data_dir(server).mkdir(exist_ok=True)
        return self.places(server, disk) if self._damage.pop(server, None) in (None, "old") else {}

    def places(self, server: str, disk: str = "kept") -> dict[str, int]:
        """The groups whose places it may hold, each with a time by which its files had been written."""
        written = self._copied.get(disk, now())
        places = {file.stem: written for file in self.data_dir(server).glob("*.checkpoint")}
        for file in self.data_dir(server).glob("*.saved"):
            with suppress(FileNotFoundError):  # a running server has spent it
                digest = hashlib.sha256(file.read_bytes()).digest()
                places[file.stem] = self._first_seen.setdefault(digest, written)
        return places

    def damage_saves(self, server: str, how: str, rng: random.Random) -> int:
        """What it has saved is "deleted", "truncated", "flipped", or "old" as on the recent copy. Counts the files."""
        source = self._folder / "recent" / server if how == "old" else self.data_dir(server)
        files, self._damage[server] = sorted([*source.glob("*.saved"), *source.glob("*.checkpoint")]), how
        for file in files:
            contents = bytearray(file.read_bytes())
            # A header and a trailer are short, and would seldom be hit by chance.
            at = rng.choice((rng.randrange(32), rng.randrange(len(contents)), -rng.randint(1, 32)))
            match how:
                case "deleted":
                    file.unlink()
                case "truncated":
                    file.write_bytes(contents[:at])
                case "flipped":
                    contents[at] ^= 1 << rng.randrange(8)
                    file.write_bytes(contents)
                case "old":
                    shutil.copy(file, self.data_dir(server))
        return len(files)

    def fill(self, but: Sequence[str] = ()) -> None:
        """Of inodes too, since a server that empties its outdated note frees a block for the next."""
        for server in (server for server in self._servers if server not in but):
            disk = self.data_dir(server).parent
            self._mount(server, f"remount,size={shutil.disk_usage(disk).used + (4 << 20)}")
            (disk / "ballast").mkdir()
            with (disk / "ballast/blocks").open("wb", buffering=0) as ballast, suppress(OSError):
                while True:
                    ballast.write(bytes(1 << 16))
            with suppress(OSError):
                for number in range(FILES):
                    (disk / "ballast" / str(number)).touch()

    def free(self) -> None:
        for server in self._servers:
            with suppress(FileNotFoundError):
                shutil.rmtree(self.data_dir(server).parent / "ballast")
            self._mount(server, f"remount,size={ROOM}")
