"""What one bout has taken from the servers, and so whether a group may wait for an operator."""

from collections.abc import Iterable
from dataclasses import dataclass, field

# Kills that are further apart leave time for a survivor to accept a view without the first victim.
AT_ONCE_S = 0.001


@dataclass
class Losses:
    crashed: set[str] = field(default_factory=set)  # they lost what they held in memory
    # The servers of each had their applications ended by one fault, and ran on.
    desertions: list[set[str]] = field(default_factory=list)
    replaced: set[str] = field(default_factory=set)  # they restarted on another disk than their own
    mended: bool = False  # some fault has been undone
    # A crash came after that, perhaps while the survivors were still taking the state from its victim.
    crashed_while_mending: bool = False
    strokes: list[set[str]] = field(default_factory=list)  # the servers of each were killed at once
    disturbed: bool = False  # something else may have begun a view change, such as a cut

    def crash(self, servers: Iterable[str]) -> None:
        self.crashed.update(servers)
        self.crashed_while_mending |= self.mended

    def note_fault(self, kind: str, servers: list[str], took: float) -> None:
        if kind in ("leave", "kill-client"):
            self.desertions.append(set(servers))
        if kind == "kill" and (len(servers) == 1 or took < AT_ONCE_S):
            self.strokes.append(set(servers))
        elif kind != "slow":
            self.disturbed = True

    def spared_half_of(self, view: set[str]) -> bool:
        """Whether half of that view lives on, and had no chance to accept a successor."""
        dead = view & self.crashed
        at_once = any(dead <= stroke for stroke in self.strokes)
        return bool(dead) and 2 * len(dead) <= len(view) and at_once and not self.disturbed

    def may_need_force(
        self, before: set[str], wanted: set[str], noteless: set[str], last_view: set[str], advice: str
    ) -> bool:
        """Whether a group with these rosters may lack the evidence to form anew by itself.

        That evidence is half of the last view, or else a survivor's state and a note at every server of the
        roster. What `status` advises is believed only where the driver cannot know who held what.
        """
        crashed = self.crashed & (before | wanted)
        # Applications that end one after another can pass the state on, and so can an earlier roster.
        is_deserted = any(before | wanted <= servers for servers in self.desertions)
        if before <= crashed or wanted <= crashed or is_deserted:
            return True
        is_note_gone = bool(noteless & (self.replaced | (before ^ wanted)))
        if self.crashed_while_mending or before != wanted:
            return bool(crashed) and (is_note_gone or "It starts empty" in advice)
        has_half = self.spared_half_of(last_view) or "Nothing is lost" in advice
        return is_note_gone and len(crashed) > 1 and not has_half
