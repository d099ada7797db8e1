"""A disk that can lose its power."""

import errno
import os
import random
import struct
import threading

from .disks import EAGER_EXT4, mount_image
from .fuse import Disk
from .play import sh
from .waits import sleep

WRITE, SYNC, SECTOR = 16, 20, 512


class Device(Disk):
    """Without power it fails. As it comes back, each sector that was written since its last flush is old or new, by chance."""

    def __init__(self, mkfs: str = EAGER_EXT4):
        self.turn, self.has_power = threading.Lock(), True
        self.unflushed: list[tuple[int, bytes]] = []
        super().__init__(threads=2)
        self.point = mount_image(mkfs, 301, self)

    def answer(self, code: int, number: int, body: bytes, unique: int) -> bytes | None:
        if code not in (WRITE, SYNC):
            return super().answer(code, number, body, unique)
        if code == SYNC:
            sleep(0.002)  # So that a cut often finds writes under way.
        with self.turn:
            if not self.has_power:
                raise OSError(errno.EIO, "")
            if code == SYNC:
                self.unflushed = []
            else:
                _, offset, size = struct.unpack_from("QQI", body)
                self.unflushed.append((offset, os.pread(self.nodes[number][0], size, offset)))
            return super().answer(code, number, body, unique)

    def come_back(self) -> None:
        sh(f"umount {self.point}")
        lost = random.choice([0.1, 0.5, 1])
        with open(f"{self.backing}/image", "r+b") as image:
            for offset, old in reversed(self.unflushed):
                for at in range(0, len(old), SECTOR):
                    if random.random() < lost:
                        os.pwrite(image.fileno(), old[at : at + SECTOR], offset + at)
        self.unflushed, self.has_power = [], True
        sh(f"mount -o loop {self.path}/image {self.point}")
