"""A disk on which a script can delay or fail any call. It needs root and /dev/fuse."""

import ctypes
import errno
import os
import shutil
import struct
import tempfile
import threading
from collections.abc import Callable
from typing import Any

from .play import WORK, need_device, undo
from .waits import CannotRun, spawn

SET_FLAGS, NOCOW = 0x6602, 0x800000  # chattr +C, with which btrfs writes over a file in place


class Disk:
    """A flat directory served through FUSE. `fault(operation, name)` may sleep, or return an errno."""

    def __init__(self, threads: int = 8, has_nocow: bool = False):
        self.has_nocow = has_nocow
        self.backing, self.path = tempfile.mkdtemp(dir=WORK), tempfile.mkdtemp(dir=WORK)
        self.fault: Callable[[str, str], int | None] = lambda operation, name: None
        self.nodes: dict[int, list[Any]] = {1: [os.open(self.backing, os.O_RDONLY), ".", 1]}  # descriptor, name, lookups
        self.lock = threading.Lock()
        self.listings: dict[int, list[str]] = {}
        self.in_place: set[int] = set()
        need_device("/dev/fuse")
        self.device = os.open("/dev/fuse", os.O_RDWR)
        libc = ctypes.CDLL(None, use_errno=True)
        options = f"fd={self.device},rootmode=40000,user_id=0,group_id=0,allow_other"
        if libc.mount(b"disk", self.path.encode(), b"fuse", 0, options.encode()):
            raise CannotRun("cannot mount FUSE: " + os.strerror(ctypes.get_errno()))
        self.threads = [spawn(self.serve) for _ in range(threads)]

        def unmount() -> None:
            libc.umount2(self.path.encode(), 3)
            for it in self.threads:
                it.join(5)
            for fd in [self.device] + [it[0] for it in self.nodes.values()]:
                os.close(fd)
            shutil.rmtree(self.backing)

        undo.append(unmount)

    def serve(self) -> None:
        buffer = bytearray((1 << 20) + 8192)
        while True:
            try:
                size = os.readv(self.device, [buffer])
            except OSError as error:
                if error.errno in (errno.ENOENT, errno.EAGAIN):
                    continue
                return
            _, code, unique, node = struct.unpack_from("IIQQ", buffer)
            try:
                failure, reply = 0, self.answer(code, node, bytes(buffer[40:size]), unique)
            except OSError as error:
                failure, reply = -(error.errno or errno.EIO), b""
            try:
                if reply is not None:
                    os.write(self.device, struct.pack("IiQ", 16 + len(reply), failure, unique) + reply)
            except OSError:
                pass

    def check(self, operation: str, name: str) -> None:
        failure = self.fault(operation, name)
        if failure:
            raise OSError(failure, "")

    def attributes(self, fd: int) -> bytes:
        it = os.fstat(fd)
        return struct.pack("6Q10I", it.st_ino, it.st_size, it.st_blocks, 0, 0, 0, 0, 0, 0, it.st_mode, it.st_nlink, 0, 0, 0, 4096, 0)

    def entry(self, name: str, flags: int = 0, mode: int = 0o600) -> bytes:
        fd = os.open(f"{self.backing}/{name}", os.O_RDWR | flags, mode)
        number, attributes = os.fstat(fd).st_ino + 1, self.attributes(fd)
        with self.lock:
            node = self.nodes.setdefault(number, [fd, name, 0])
            node[1], node[2] = name, node[2] + 1
        if node[0] != fd:
            os.close(fd)
        return struct.pack("4Q2I", number, 0, 1, 0, 0, 0) + attributes

    def forget(self, number: int, count: int) -> None:
        with self.lock:
            self.nodes[number][2] -= count
            if self.nodes[number][2] <= 0 and number != 1:
                os.close(self.nodes.pop(number)[0])

    def answer(self, code: int, number: int, body: bytes, unique: int) -> bytes | None:
        fd, name, _ = self.nodes.get(number, [-1, "", 0])

        def names(at: int) -> list[str]:
            return [it.decode() for it in body[at:].split(b"\0")[:2]]

        uncached = struct.pack("QII", 0, 1, 0)
        if code == 26:  # init
            return struct.pack("4I2H2I2H8I", 7, 31, 0, 1 << 5 | 1 << 22, 16, 12, 1 << 20, 1, 256, 0, *[0] * 8)
        if code == 1:  # lookup
            return self.entry(names(0)[0])
        if code == 2:  # forget
            self.forget(number, struct.unpack_from("Q", body)[0])
            return None
        if code == 42:  # forget many
            for pair in struct.iter_unpack("QQ", body[8:]):
                self.forget(*pair)
            return None
        if code == 36:  # interrupt
            return None
        if code in (3, 4):  # getattr, setattr
            if code == 4 and body[0] & 8:
                self.check("truncate", name)
                os.ftruncate(fd, struct.unpack_from("Q", body, 16)[0])
            return bytes(16) + self.attributes(fd)
        if code == 10:  # unlink
            self.check("unlink", names(0)[0])
            os.unlink(f"{self.backing}/{names(0)[0]}")
            return b""
        if code == 45 and struct.unpack_from("QI", body)[1] & 2:  # an exchange, which NFS refuses too
            raise OSError(errno.EINVAL, "")
        if code in (12, 45):  # rename
            old, new = names(8 if code == 12 else 16)
            self.check("rename", new)
            moved = os.stat(f"{self.backing}/{old}").st_ino + 1
            os.rename(f"{self.backing}/{old}", f"{self.backing}/{new}")
            self.nodes[moved][1] = new
            return b""
        if code == 14:  # open
            self.check("open", name)
            return uncached
        if code == 35:  # create
            self.check("create", names(16)[0])
            return self.entry(names(16)[0], os.O_CREAT, struct.unpack_from("II", body)[1] & 0o777) + uncached
        if code in (15, 16):  # read, write
            _, offset, size = struct.unpack_from("QQI", body)
            takes_no_room = number in self.in_place and offset + size <= os.fstat(fd).st_size
            self.check("read" if code == 15 else "overwrite" if takes_no_room else "write", name)
            return os.pread(fd, size, offset) if code == 15 else struct.pack("II", os.pwrite(fd, body[40:], offset), 0)
        if code in (20, 30):  # fsync, fsyncdir
            self.check("sync" if code == 20 else "syncdir", name)
            return b""
        if code == 43:  # fallocate
            _, offset, size, mode = struct.unpack_from("QQQI", body)
            if mode:
                raise OSError(errno.EOPNOTSUPP, "")
            self.check("allocate", name)
            os.posix_fallocate(fd, offset, size)
            return b""
        if code == 39 and self.has_nocow:  # ioctl
            command, _, _, size = struct.unpack_from("<IQII", body, 12)
            if command & 0xFFFF == SET_FLAGS and struct.unpack_from("I", body, 32)[0] & NOCOW and not os.fstat(fd).st_size:
                self.in_place.add(number)
            return bytes(16 + size)
        if code == 17:  # statfs
            fs = os.statvfs(self.backing)
            return struct.pack("5Q10I", fs.f_blocks, fs.f_bfree, fs.f_bavail, fs.f_files, fs.f_ffree, 4096, 255, 4096, *[0] * 7)
        if code == 27:  # opendir
            self.check("opendir", name)
            self.listings[unique] = os.listdir(self.backing)
            return struct.pack("QII", unique, 0, 0)
        if code == 28:  # readdir
            handle, offset, size = struct.unpack_from("QQI", body)
            out = b""
            for at, it in list(enumerate(self.listings[handle], 1))[offset:]:
                item = struct.pack("QQII", at + 1, at, len(it), 8) + it.encode() + bytes(-len(it) % 8)
                if len(out) + len(item) > size:
                    break
                out += item
            return out
        if code == 29:  # releasedir
            self.listings.pop(struct.unpack_from("Q", body)[0])
        if code in (18, 25, 29, 34, 38):  # release, flush, releasedir, access, destroy
            return b""
        raise OSError(errno.ENOSYS, "")
