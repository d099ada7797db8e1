"""Which beat each member of a large view kept. Clients cannot tell, so this is the servers' word, from their logs."""

import json
from collections import Counter, defaultdict
from datetime import datetime
from itertools import takewhile
from pathlib import Path

from .plans import Group

LOGGING = "info,viewsync_proto::group::spread=debug"
MARKS = {
    b"took a short beat, since the traffic is heavy": "heavy",
    b"stopped waiting for a late member": "stalled",
    b"went back to the long beat": "light",
    b"installed a view": "new view",  # which begins as light, without a word
}


class Routes:
    def __init__(self, folder: Path):
        self._folder, self._read = folder, Counter()
        self._changes = defaultdict(list)

    def _catch_up(self) -> dict[str, list[tuple[float, str, str | None]]]:
        for log in self._folder.glob("logs/*.log"):
            with log.open("rb") as file:
                file.seek(self._read[log])
                # A line with no end is still being written, and its rest would come as a line of its own.
                for text in takewhile(lambda text: text.endswith(b"\n"), file):
                    self._read[log] += len(text)
                    if change := next((MARKS[mark] for mark in MARKS if mark in text), None):
                        line = json.loads(text)
                        wall = datetime.fromisoformat(line["timestamp"]).timestamp()
                        self._changes[log.stem].append((wall, change, line.get("group")))
        return self._changes

    def changes(self, group: str) -> dict[str, list[tuple[float, str]]]:
        """Each server's so far, with their times on the wall clock."""
        return {
            server: [(wall, change) for wall, change, named in own if named in (None, group)]
            for server, own in self._catch_up().items()
        }

    def usual(self, group: Group) -> str:
        latest = (
            next((change for _, change in reversed(own) if change != "stalled"), None)
            for own in self.changes(group.name).values()
        )
        heavy = sum(change == "heavy" for change in latest)
        return "heavy" if 2 * heavy > len(group.roster) else "light"
