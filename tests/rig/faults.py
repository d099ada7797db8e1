"""Wrong clocks and failing calls in one server's process, by way of faults.c."""

import os
import struct
from pathlib import Path

from .play import WORK, sh

# In the order of the structure in faults.c.
_FIELDS = """wall_ms steady_ms log_writes_fail log_writes_hang note_writes_hang note_syncs_hang syncs_hang sync_ms
pause_before_bind""".split()


class Faults:
    def __init__(self, file: Path):
        self.values, self.file, library = dict.fromkeys(_FIELDS, 0), file, WORK / "faults.so"
        self.env = {"LD_PRELOAD": str(library), "FAULTS": str(file)}
        if not library.exists():
            sh(f"cc -O1 -shared -fPIC -o {library} {Path(__file__).with_suffix('.c')} -ldl")

    def set(self, values: dict[str, int]) -> None:
        self.values |= values
        fd = os.open(self.file, os.O_RDWR | os.O_CREAT)  # in place, since the server has it mapped
        os.write(fd, struct.pack(f"{len(_FIELDS)}q", *self.values.values()))
        os.close(fd)
