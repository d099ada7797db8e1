"""A managed cache, whose keys move between its groups during every bout.

A key keeps the prefix of the group that it began in, and the judges call that its group.
"""

import random
import re
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from ..record import now
from .operator import OK, SETTLE_S
from .zones import Zones

SLOTS, PIECE = 16384, 4096
CALM_S = 5
LOCAL = re.compile(r"^viewsync_cache_answered_locally_total (\d+)", re.MULTILINE)


class Moves(Zones):
    @contextmanager
    def moving_keys(self) -> Iterator[None]:
        self.operator.run("adopt", "--yes", expect=OK, why="the fleet is whole")
        self.operator.settle()
        over = threading.Event()
        mover = threading.Thread(target=self._move_until, args=(over, random.Random(self.rng.random())))
        mover.start()
        try:
            yield
        finally:
            over.set()
            mover.join()
        self._expect_no_open_move()
        self._expect_reads_at_members()

    def _move_until(self, over: threading.Event, rng: random.Random) -> None:
        names = [group.name for group in self.fleet.plan.groups]
        holders = {(name, first): name for name in names for first in range(0, SLOTS, PIECE)}
        while not over.wait(0.1):
            piece = prefix, first = rng.choice(list(holders))
            target = next(name for name in names if name != holders[piece])
            holders[piece] = target  # if this move fails, the next is refused or does nothing
            keys = ("--prefix", f"{prefix}:", "--slots", f"{first}-{first + PIECE - 1}", "--break-across-slots")
            self.operator.run("move-keys", *keys, "--to", target, expect=None, why="faults may undo it")

    def _expect_no_open_move(self) -> None:
        deadline = time.monotonic() + SETTLE_S
        while "moving" in (said := self.fleet.command("moves").stdout) and time.monotonic() < deadline:
            time.sleep(0.5)
        self.record.write("probe", name="moves-end", ok=bool(said) and "moving" not in said, detail=said)
        opened = sum(log.read_text().count("opens a piece") for log in self.fleet.folder.glob("logs/*.log"))
        self.record.write("probe", name="keys-moved", ok=opened > 0, detail=f"members opened {opened} pieces")

    def _expect_reads_at_members(self) -> None:
        """Or the record would say nothing of them."""
        time.sleep(CALM_S)
        for group in self.fleet.plan.groups:
            found = (LOCAL.search(self.fleet.get(server, "/metrics") or "") for server in group.roster)
            counts = [int(it[1]) if it else 0 for it in found]
            ok = counts.count(0) <= 1  # the owner
            self.record.write("probe", name="members-answer", ok=ok, detail=f"{group.name}: {counts}")

    def only_moves(self) -> None:
        """With no fault, no request may fail."""
        time.sleep(1)  # for the answers to the last bout's requests
        began = now()
        time.sleep(CALM_S)
        self.record.write("serving", began=began, harmed=[], edit_alone=True)
