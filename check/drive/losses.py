"""What one bout has taken from the servers, and so whether a group may wait for an operator."""

from collections.abc import Iterable
from dataclasses import dataclass, field


@dataclass
class Losses:
    crashed: set[str] = field(default_factory=set)  # they lost what they held in memory
    replaced: set[str] = field(default_factory=set)  # they restarted on another disk than their own
    mended: bool = False  # some fault has been undone
    # A crash came after that, perhaps while the survivors were still taking the state from its victim.
    crashed_while_mending: bool = False

    def crash(self, servers: Iterable[str]) -> None:
        self.crashed.update(servers)
        self.crashed_while_mending |= self.mended

    def may_need_force(self, before: set[str], wanted: set[str], noteless: set[str], advice: str) -> bool:
        """Whether a group with these rosters may lack the evidence to form anew by itself.

        That evidence is half of the last view, or else a survivor's state and a note at every server of the
        roster. What `status` advises is believed only where the driver cannot know who held what.
        """
        crashed = self.crashed & (before | wanted)
        if before <= crashed or wanted <= crashed:
            return True
        is_note_gone = bool(noteless & (self.replaced | (before ^ wanted)))
        if self.crashed_while_mending or before != wanted:
            return bool(crashed) and (is_note_gone or "It starts empty" in advice)
        return is_note_gone and len(crashed) > 1 and "Nothing is lost" not in advice
