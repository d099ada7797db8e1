"""Real file systems for data directories: small, slow or full. All but `mount_memory` need root and loop devices."""

import errno
import os
import shutil
import tempfile
from collections.abc import Callable

from .fuse import Disk
from .play import WORK, need_device, sh, undo
from .waits import sleep

EAGER_EXT4 = "mkfs.ext4 -q -b4096 -E lazy_itable_init=0,lazy_journal_init=0"


def mount_memory(point: str, mib: int) -> None:
    sh(f"mkdir -p {point}; mount -t tmpfs -o size={mib}m,mode=700 none {point}")


def mount_image(mkfs: str, mib: int, through: Disk | None = None) -> str:
    """A new file system on a loop device. With `through`, the image is read and written through that Disk."""
    need_device("/dev/loop-control")
    home, point = through.backing if through else tempfile.mkdtemp(dir=WORK), tempfile.mkdtemp(dir=WORK)
    sh(f"truncate -s {mib}M {home}/image; {mkfs} {home}/image; mount -o loop {through.path if through else home}/image {point}")
    undo.append(lambda: sh(f"umount {point}"))
    return point


def slow_disk(milliseconds: float) -> str:
    """A data directory on ext4, on a device whose flushes take this long."""
    disk = Disk()
    point = mount_image(EAGER_EXT4, 600, disk)
    disk.fault = lambda operation, _: sleep(milliseconds / 1000) if operation == "sync" else None
    return f"{point}/data"


def fillable(kind: str, refused: Callable[[str, str], bool]) -> tuple[str, Callable[[], None]]:
    """Returns a data directory, and a call that fills its disk with other files. It is a real file system of that kind
    if mkfs.KIND is on the PATH. If not, it is a Disk that refuses the same operations when full as the real one does."""
    if not shutil.which(f"mkfs.{kind}"):
        print(f"there is no mkfs.{kind}, so FUSE stands in for this disk")
        disk = Disk(has_nocow=kind == "btrfs")
        return disk.path, lambda: setattr(disk, "fault", lambda *call: errno.ENOSPC if refused(*call) else None)
    point = mount_image(f"mkfs.{kind} -q", 301)
    junk = os.open(f"{point}/junk", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    undo.append(lambda: os.close(junk))

    def fill() -> None:
        for size in (1 << 20, 1 << 16, 4096, 4096, 4096):
            try:
                for _ in range(100000):
                    os.write(junk, b"j" * size)
            except OSError:
                os.fsync(junk)

    return f"{point}/data", fill


def allocate_all_room(point: str, but: int = 0) -> None:
    """Gives it to the file `junk`, which is quicker than writing."""
    junk, size = os.open(f"{point}/junk", os.O_WRONLY | os.O_CREAT), 0
    for step in 1 << 26, 1 << 22, 1 << 17, 4096, 4096:
        try:
            while True:
                os.posix_fallocate(junk, size, step)
                size += step
        except OSError:
            os.fsync(junk)
    if but:
        os.ftruncate(junk, size - but)
    os.close(junk)
