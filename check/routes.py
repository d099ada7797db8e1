"""Which route each sender of a large view took. Clients cannot tell, so this is the servers' word, from their logs."""

import json
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

from .plans import Group

LOGGING = "info,viewsync_proto::group::spread::router=debug"
MARKS = {
    b"turned to the rows, since the traffic is heavy": "heavy",
    b"turned to the rows, since none of its chunks had become stable": "stalled",
    b"went back to the hubs": "hubs",
}


class Routes:
    def __init__(self, folder: Path):
        self._folder, self._read = folder, Counter()
        self._changes = defaultdict(lambda: defaultdict(list))

    def changes(self, group: str) -> dict[str, list[tuple[float, str]]]:
        """Each server's so far, with their times on the wall clock."""
        for log in self._folder.glob("logs/*.log"):
            with log.open("rb") as file:
                file.seek(self._read[log])
                for text in (text for text in file if text.endswith(b"\n")):
                    self._read[log] += len(text)
                    if change := next((MARKS[mark] for mark in MARKS if mark in text), None):
                        line = json.loads(text)
                        wall = datetime.fromisoformat(line["timestamp"]).timestamp()
                        self._changes[line.get("group")][log.stem].append((wall, change))
        return self._changes[group]

    def usual(self, group: Group) -> str:
        over_rows = sum(changes[-1][1] != "hubs" for changes in self.changes(group.name).values())
        return "rows" if 2 * over_rows > len(group.roster) else "hubs"
