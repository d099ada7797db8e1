"""The members' replicated state: for each server, how many of its messages, and their checksums' sum."""

import json
import random
import zlib

PART_BYTES = 64 * 1024


class Tally:
    def __init__(self):
        self.by_server: dict[str, list[int]] = {}

    def apply(self, sender: str, payload: bytes) -> int:
        checksum = zlib.crc32(payload)
        entry = self.by_server.setdefault(sender.partition("/")[0], [0, 0])
        entry[:] = entry[0] + 1, (entry[1] + checksum) % 2**32
        return checksum

    def totals(self) -> list[int]:
        entries = self.by_server.values()
        return [sum(count for count, _ in entries), sum(total for _, total in entries) % 2**32]

    def parts(self, count: int) -> list[bytes]:
        """The state, and then ballast that follows from it, so that a wrong or missing part shows."""
        head = json.dumps([self.by_server, count]).encode()
        ballast = random.Random(head)
        return [head, *(ballast.randbytes(PART_BYTES) for _ in range(count))]

    def load(self, parts: list[bytes]) -> bool:
        """Takes a snapshot's state, and says whether the snapshot was whole."""
        self.by_server, count = json.loads(parts[0])
        return parts == self.parts(count)
