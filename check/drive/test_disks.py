"""Only an intact note of the very roster shows that a server has written down a move."""

import json
import unittest
import zlib
from pathlib import Path
from tempfile import TemporaryDirectory

from .disks import Disks


def note(roster: str) -> bytes:
    text = json.dumps({"configuration": {"roster": list(roster)}}).encode()
    return b"%s\n%08x\n" % (text, zlib.crc32(text))


class Notes(unittest.TestCase):
    def test_a_note_that_is_stale_damaged_or_missing_does_not_count(self):
        notes = {"a": note("abcdef"), "b": note("abcde"), "c": note("abcdefg"), "d": note("abcdef")[:-3]}
        with TemporaryDirectory() as folder:
            disks = Disks(Path(folder), list("abcdef"), fillable=False)
            for server, text in (notes | {"e": b""}).items():
                disks.note(server, "g").write_bytes(text)
            self.assertEqual(disks.unaware("fedcba", "g"), list("fedcb"))
