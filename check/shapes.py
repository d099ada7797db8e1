"""When each group became a grid or a tree. Clients cannot tell, so this is the servers' word, from their logs."""

import json
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

MARK = "changed to a "


class Shapes:
    def __init__(self, folder: Path):
        self._folder, self._read = folder, Counter()
        self._changes = defaultdict(list)

    def changes(self, group: str) -> list[tuple[float, str]]:
        """Each one so far, with its time on the wall clock."""
        for log in self._folder.glob("logs/*.log"):
            with log.open("rb") as file:
                file.seek(self._read[log])
                for text in (text for text in file if text.endswith(b"\n")):
                    self._read[log] += len(text)
                    if MARK.encode() in text:
                        line = json.loads(text)
                        shape = "grid" if f"{MARK}grid".encode() in text else "tree"
                        wall = datetime.fromisoformat(line["timestamp"]).timestamp()
                        self._changes[line["group"]].append((wall, shape))
        return sorted(self._changes[group])

    def latest(self, group: str) -> str:
        return max(self.changes(group), default=(0, "tree"))[1]
