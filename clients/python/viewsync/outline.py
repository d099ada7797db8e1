"""What a value holds, in a form that later changes to it leave alone. It shows whether a copy is faithful.

Values in the same position, such as the buyers of all seats, are taken together as a column. That keeps the loops
in C, since the member waits meanwhile.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import fields, is_dataclass
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from enum import Enum
from functools import cache, cached_property
from itertools import chain, compress, repeat
from typing import Any
from uuid import UUID

from msgspec import Raw, Struct

SCALARS = str, int, float, bytes, type(None), Enum, Decimal, UUID, date, time, timedelta, Raw

# A column, and a row in it.
Cell = tuple[str, int]
# For each row of a column: its container, and its key, index or attribute there.
Places = Iterable[tuple[Any, Any]]


class Patches(Struct):
    """What JSON loses."""

    links: list[list[Cell]] = []  # for each object that is in several places, those places
    numbers: list[tuple[Cell, str]] = []  # NaN and the infinities


class Outline:
    """The value must have no cycle."""

    def __init__(self, name: str, value: Any) -> None:
        self._facts: dict[str, list[Any]] = {}
        self._mutable: dict[str, list[Any]] = {}
        self._places: dict[str, Places] = {}
        self.numbers: list[tuple[Cell, str]] = []
        self._pending: list[tuple[str, list[Any], Places]] = [(name, [value], [((), 0)])]
        while self._pending:
            self._add(*self._pending.pop())

    def _add(self, path: str, values: list[Any], places: Places) -> None:
        self._places[path] = places
        classes = set(map(type, values))
        sorts = set(map(_sort, classes))
        if len(sorts) > 1:
            self._facts[path] = rows = list(map(_sort, map(type, values)))
            every_place = _Listed(places)
            for sort in sorts:
                chosen = [row is sort for row in rows]
                column = list(compress(values, chosen))
                self._pending.append((f"{path}<{sort.__name__}>", column, compress(every_place, chosen)))
        elif sorts == {object}:
            for row, value in enumerate(values if float in classes else ()):
                if type(value) is float and not math.isfinite(value):
                    values[row] = repr(value)  # since NaN does not equal itself
                    self.numbers.append(((path, row), repr(value)))
            self._facts[path] = list(map(_with_zone, values)) if datetime in classes else values
        elif values:
            self._add_containers(path, values, sorts.pop())

    def _add_containers(self, path: str, values: list[Any], sort: type) -> None:
        facts = self._facts[path] = [sort]
        # A tuple that is shared must be put back whole, if it holds anything that can change.
        nests = issubclass(sort, tuple) and set(map(_sort, set(map(type, chain.from_iterable(values))))) - {object}
        if not _is_frozen(sort) or nests and all(values):
            self._mutable[path] = values
        if issubclass(sort, (set, frozenset, bytearray)):
            facts += [it.copy() for it in values]
        elif issubclass(sort, dict):
            facts += map(len, values)
            items = list(chain.from_iterable(map(dict.values, values)))
            self._pending.append((f"{path}.keys()", list(chain.from_iterable(values)), repeat(((), 0), len(items))))
            self._pending.append((f"{path}[]", items, ((it, key) for it in values for key in it)))
        elif issubclass(sort, (list, tuple)):
            facts += map(len, values)
            items = list(chain.from_iterable(values))
            self._pending.append((f"{path}[]", items, ((it, n) for it in values for n in range(len(it)))))
        else:
            for name in _attributes(sort, values):
                column = list(map(getattr, values, repeat(name), repeat(None)))
                self._pending.append((f"{path}.{name}", column, zip(values, repeat(name))))

    @cached_property
    def links(self) -> list[list[Cell]]:
        columns = self._mutable
        if len(set(map(id, chain(*columns.values())))) == sum(map(len, columns.values())):
            return []
        found = defaultdict(list)
        for path in sorted(columns):
            for row, value in enumerate(columns[path]):
                found[id(value)].append((path, row))
        return [link for link in found.values() if len(link) > 1]

    def patches(self) -> Patches | None:
        return Patches(self.links, self.numbers) if self.links or self.numbers else None

    def patch(self, patches: Patches) -> None:
        """Puts back what JSON lost, but for a field that a later program has dropped. This outline is then out of date."""
        paths = {path for path, _ in chain(*patches.links, dict(patches.numbers))} & self._places.keys()
        places = {path: list(self._places[path]) for path in paths}
        for (path, row), number in patches.numbers:
            if path in paths:
                _put(*places[path][row], float(number))
        for link in patches.links:
            rows = [(self._mutable[path][row], *places[path][row]) for path, row in link if path in paths]
            # The copy in a tuple cannot be replaced, so it is the one to keep.
            rows.sort(key=lambda row: not isinstance(row[1], tuple))
            for _, container, key in rows[1:]:
                _put(container, key, rows[0][0])

    def check_copy(self, copy: "Outline") -> None:
        for path in chain(self._facts, copy._facts.keys() - self._facts.keys()):
            if self._facts.get(path) != copy._facts.get(path):
                raise ValueError(f"JSON would change {path}: look for a value that is not of its annotated type, a time in a "
                                 "zone with summer time, or a NaN or an infinity in a tuple")
        if self.links != copy.links:
            raise ValueError("JSON would split an object that several tuples share: give each its own copy")


def _put(container: Any, key: Any, value: Any) -> None:
    if isinstance(container, (dict, list)):
        container[key] = value
    elif isinstance(container, Struct):
        getattr(type(container), key).__set__(container, value)
    elif not isinstance(container, tuple):
        object.__setattr__(container, key, value)


class _Listed:
    """Places that can be gone through more than once, and cost nothing until then."""

    def __init__(self, places: Places) -> None:
        self._places = places

    def __iter__(self) -> Any:
        self._places = list(self._places)
        yield from self._places


@cache
def _sort(cls: type) -> type:
    """Scalars are all of one sort, since 0 may stand where the annotation says float."""
    return object if issubclass(cls, SCALARS) else cls


def _with_zone(value: Any) -> Any:
    """A zone with summer time has no offset of its own, and comes back as one that has."""
    return (value, value.tzinfo.utcoffset(None)) if isinstance(value, datetime) and value.tzinfo else value


def _is_frozen(cls: type) -> bool:
    settings = getattr(cls, "__dataclass_params__", None) or getattr(cls, "__struct_config__", None)
    return issubclass(cls, (tuple, frozenset)) or bool(settings and settings.frozen)


def _attributes(cls: type, values: list[Any]) -> list[str]:
    names = {name for base in cls.__mro__ for name in getattr(base, "__slots__", ())} - {"__weakref__", "__dict__"}
    if is_dataclass(cls):
        names.update(field.name for field in fields(cls))
    if hasattr(values[0], "__dict__"):
        names.update(chain.from_iterable(map(vars, values)))
    return [name for name in names if not (_is_frozen(cls) and isinstance(getattr(cls, name, None), cached_property))]
