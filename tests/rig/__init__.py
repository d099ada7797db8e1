"""What the scripts in tests/bugs share. README.md there says how to write one."""

from .builds import DEPS, copy_jars, main_with_apps, npm, released
from .cache import Buyer, Cache
from .cores import Core, cpu_seconds, main_thread_seconds
from .disks import EAGER_EXT4, allocate_all_room, fillable, mount_image, mount_memory, slow_disk
from .fuse import Disk
from .play import BIN, CASE, CONTROL, ROOT, WORK, clean_up, main, need_device, released_programs, sh, show, undo
from .pods import Pods, private_file
from .replicas import App, Refused, Replicas
from .resp import Client, Err, encode
from .shops import GO_PANICKY_SHOP, GO_SHOP, PYTHON_COUNTER, PYTHON_SHOP, add_one_and_lose_the_answer
from .sidecars import Member, Recorder, Sender, Sidecars
from .waits import CannotRun, hit, need, now, sleep, spawn, timed, until, wait_for

__all__ = [
    "App", "BIN", "Buyer", "CASE", "CONTROL", "Cache", "CannotRun", "Client", "DEPS", "Disk", "EAGER_EXT4", "Err",
    "GO_PANICKY_SHOP", "GO_SHOP", "Member", "PYTHON_COUNTER", "PYTHON_SHOP", "Pods", "ROOT", "Recorder", "Refused", "Replicas",
    "Sender", "Sidecars", "WORK", "add_one_and_lose_the_answer", "allocate_all_room", "clean_up", "copy_jars", "encode",
    "fillable", "hit", "main", "main_with_apps", "mount_image", "mount_memory", "need", "need_device", "now", "npm", "private_file", "released",
    "released_programs", "sh", "show", "sleep", "slow_disk", "spawn", "timed", "undo", "until", "wait_for",
    "Core", "cpu_seconds", "main_thread_seconds",
]  # fmt: skip
