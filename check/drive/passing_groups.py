"""Bouts in which a cache group is added, and later removed. Each has a new name, and the prefix of the last."""

import itertools
import time
from dataclasses import replace

from ..clients.subscriber import PASSING_PREFIX
from ..judge.listeners import NOTICE
from ..record import SECOND
from .operator import OK
from .stalls import Stalls

QUIET_S = NOTICE / SECOND + 1  # or the next change would disconnect a subscriber that this one left deaf
_names = (f"gala{number}" for number in itertools.count(1))


class PassingGroups(Stalls):
    def _add_group(self) -> str:
        servers = self.fleet.plan.servers
        roster = tuple(self.rng.sample(servers, 3))
        new = replace(self.group, name=next(_names), roster=roster, prefix=PASSING_PREFIX)
        self.operator.hand_out([*self.fleet.groups.values(), new], [None, *servers])
        self.operator.run("reload", expect=OK, why="a new group only waits for its `init`")
        self.operator.run("init", new.name, expect=OK, why="it is new")
        return new.name

    def _remove_group(self, name: str) -> None:
        self.operator.edit()
        self.operator.run("reload", expect=OK, why="a group is only omitted")
        self.operator.run("remove", name, "--yes", expect=OK, why="no file has it")

    def group_comes_and_goes(self) -> None:
        name = self._add_group()
        time.sleep(QUIET_S)
        self._remove_group(name)
        time.sleep(QUIET_S)

    def stall_beside_a_new_group(self) -> None:
        """An owner stalls while the listeners' servers are only beginning to follow the new group."""
        name = self._add_group()
        self.owner_is_evicted()
        self._undo_all()
        if self.operator.settle():
            self._remove_group(name)
