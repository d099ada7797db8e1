"""The fleets that are run, and their load."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Group:
    name: str
    roster: tuple[str, ...]
    safe: bool = False


@dataclass(frozen=True)
class Plan:
    name: str
    cache: bool
    groups: tuple[Group, ...]
    rate: float  # sends a second by each member, or requests a second to each cache server
    budget_mib: int = 8  # small, so that a flood reaches it

    @property
    def servers(self) -> list[str]:
        return sorted({server for group in self.groups for server in group.roster})

    def groups_of(self, server: str) -> list[Group]:
        return [group for group in self.groups if server in group.roster]


def _group(name: str, first: int, size: int) -> Group:
    roster = tuple(f"s{n:02}" for n in range(first, first + size))
    return Group(name, roster, safe=name.endswith("-safe"))


_SMALL = (_group("five", 1, 5), _group("three-safe", 1, 3))
_MORE = (_group("five-safe", 3, 5), _group("three", 5, 3), _group("two", 6, 2))
_TWELVE = (_group("twelve", 1, 12), _group("twelve-safe", 1, 12))
_CACHE = (_group("five", 1, 5), _group("three", 4, 3), _group("three-safe", 1, 3))

_FULL = (
    Plan("small", False, _SMALL + _MORE, 80),
    Plan("large", False, _TWELVE, 20),
    Plan("larger", False, (_group("twenty-four", 1, 24),), 5),
    Plan("cache-small", True, _CACHE, 200),
    Plan("cache-large", True, (_group("eleven", 1, 11), _group("eleven-safe", 2, 11)), 80),
    Plan("tight", False, _SMALL, 20, budget_mib=1),
)
_SHORT = (
    Plan("small", False, _SMALL, 20),
    Plan("large", False, (_group("eleven", 1, 11),), 3),
    replace(_FULL[3], rate=40),
)
FORMS = {"short": _SHORT, "full": _FULL}


def find(form: str, name: str) -> Plan:
    return next(plan for plan in FORMS[form] if plan.name == name)
