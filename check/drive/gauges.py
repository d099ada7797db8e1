"""Samples each server's memory, descriptors and disk, from the kernel and from `/metrics`."""

import os
import re
import threading
from pathlib import Path

from ..record import Record
from .fleet import Fleet

EVERY_S = 1
MEMORY = re.compile(r'^viewsync_group_memory_bytes\{group="(.*)"\} (\S+)$', re.MULTILINE)


def _usage(pid: int, data_dir: Path) -> dict:
    status = Path(f"/proc/{pid}/status").read_text()
    rss, peak = (int(status.partition(key)[2].split()[0]) * 1024 for key in ("VmRSS:", "VmHWM:"))
    descriptors = list(Path(f"/proc/{pid}/fd").iterdir())
    # A spill file may have no name, and still takes room.
    unnamed = [fd for fd in descriptors if os.readlink(fd).endswith("(deleted)")]
    # An end mark has one size, and a new name after each write.
    disk = sum(path.stat().st_size for path in [*data_dir.rglob("*"), *unnamed] if ".end-" not in path.name)
    return {"rss": rss, "peak": peak, "descriptors": len(descriptors), "disk": disk}


def groups(fleet: Fleet, server: str) -> dict[str, float]:
    """The bytes that a server says it holds for each group; nothing, if it is slow to say."""
    metrics = fleet.get(server, "/metrics", timeout=0.1) or ""
    return {group: float(value) for group, value in MEMORY.findall(metrics)}


def watch(fleet: Fleet, done: threading.Event) -> None:
    record = Record(fleet.folder / "gauges.jsonl")
    while not done.wait(EVERY_S):
        for server, process in list(fleet.servers.items()):
            try:
                usage = _usage(process.pid, fleet.disks.data_dir(server))
            except (OSError, IndexError):
                continue  # it is dead, or closed something just now
            record.write("gauge", server=server, pid=process.pid, groups=groups(fleet, server), **usage)
