"""What a value holds, in a form that later changes to it leave alone. It shows what a copy lacks.

Values in the same position, such as the buyers of all seats, are taken together as a column. That keeps the loops
in C, since the member waits meanwhile.
"""

import math
from bisect import bisect
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Hashable, Iterator
from dataclasses import fields, is_dataclass
from datetime import datetime, time
from decimal import Decimal
from functools import cache, cached_property
from itertools import accumulate, chain, compress, count, repeat
from operator import is_, is_not
from typing import Any
from zoneinfo import ZoneInfo

from .patch import CONTAINERS, SCALARS, Patch, SharedSlice, describe_scalar, is_cached, key_text, offset_name, patched, renamed_fields
from .sets import Orders

# A column, and a row in it.
Cell = tuple[str, int]
# Finds a row's own patch within that of the whole value, and adds it if need be.
Locate = Callable[[Patch, int], Patch]


class Outline:
    """The value must have no cycle."""

    def __init__(self, name: str, value: Any, copy_of: tuple["Outline", Orders] | None = None) -> None:
        self._name, self._copy_of = name, copy_of
        self._shapes: dict[str, list[Any]] = {}
        self._scalars: dict[str, list[Any]] = {}
        self._objects: dict[str, list[Any]] = {}
        self._cached: list[Cell] = []  # the `cached_property`s that have been filled
        self._passed_over: dict[int, str] = {}  # such properties within others, by the `id` of their records
        self._locate: dict[str, Locate] = {}
        self._sets: dict[str, list[Any]] = {}
        self._reordered: dict[Cell, list[int]] = {}
        self.numbers: list[tuple[Cell, float]] = []  # NaN and the infinities
        self._pending: list[tuple[str, list[Any], Locate]] = [(name, [value], lambda whole, _: whole)]
        while self._pending:
            self._add(*self._pending.pop())

    def _add(self, path: str, values: list[Any], locate: Locate) -> None:
        self._locate[path] = locate
        classes = set(map(type, values))
        sorts = set(map(_sort, classes))
        if len(sorts) > 1:
            self._shapes[path] = list(map(_sort, map(type, values)))
            for sort in sorts:
                rows = list(compress(count(), map(is_, self._shapes[path], repeat(sort))))
                column = list(map(values.__getitem__, rows))
                self._pending.append((f"{path}<{sort.__qualname__} {id(sort):x}>", column, _among(locate, rows)))
        elif sorts == {object}:
            self._shapes[path], self._scalars[path] = [object, len(values)], values
            if float in classes:
                self.numbers += (((path, n), it) for n, it in enumerate(values) if type(it) is float and not math.isfinite(it))
        elif values:
            self._add_containers(path, values, sorts.pop())

    def _add_containers(self, path: str, values: list[Any], sort: type) -> None:
        locate = self._locate[path]
        self._shapes[path], self._objects[path] = [sort], values
        if issubclass(sort, (bytearray, memoryview)):
            self._shapes[path] += map(bytes, values)
        elif issubclass(sort, dict):
            starts, keys = self._measure(path, values), list(chain.from_iterable(map(dict.keys, values)))
            items = list(chain.from_iterable(map(dict.values, values)))
            for row in compress(count(), map(isinstance, values, repeat(OrderedDict))):
                if list(ranks := dict(zip(dict.keys(values[row]), count()))) != list(values[row]):
                    self._reordered[path, row] = [ranks[key] for key in values[row]]
            self._pending.append((f"{path}.keys()", keys, _within(locate, starts, "keys", lambda row: key_text(keys[row]))))
            self._pending.append((f"{path}[]", items, _within(locate, starts, "parts", lambda row: key_text(keys[row]))))
        elif issubclass(sort, (list, tuple, set, frozenset)):
            values = self._in_order(path, values) if issubclass(sort, (set, frozenset)) else values
            items = list(chain.from_iterable(values))
            self._pending.append((f"{path}[]", items, _within(locate, self._measure(path, values), "parts")))
        elif is_dataclass(sort) or hasattr(sort, "__struct_fields__") or hasattr(sort, "__attrs_attrs__"):
            steps = renamed_fields(sort)
            for name in _attributes(sort, values):
                if not is_cached(sort, name):
                    column = list(map(getattr, values, repeat(name), repeat(None)))
                    self._pending.append((f"{path}.{name}", column, _field(locate, steps.get(name, name))))
                elif "()" not in path:  # One may lead back to its own record.
                    self._cached += ((f"{path}.{name}()", row) for row, it in enumerate(values) if name in vars(it))
                    self._pending.append((f"{path}.{name}()", [vars(it).get(name) for it in values], _field(locate, name)))
                else:
                    self._passed_over |= {id(it): f"{path}.{name}" for it in values if name in vars(it)}
        elif issubclass(sort, Hashable):
            self._shapes[path] += self._objects.pop(path)
        else:
            raise ValueError(f"JSON would lose the {sort.__name__} in {path}")

    def _measure(self, path: str, containers: list[Any]) -> list[int]:
        """The row at which each container's items start."""
        starts = list(accumulate(map(len, containers), initial=0))
        self._shapes[path].append(starts)
        return starts

    def _in_order(self, path: str, sets: list[Any]) -> list[Any]:
        """A live set has the order of its JSON, and so has a copy's. One that JSON lacks is put in the live order."""
        if not self._copy_of:
            self._sets[path] = list(map(tuple, sets))
            return self._sets[path]
        live, orders = self._copy_of
        return [orders.of(it) or _arranged(it, model) for it, model in zip(sets, live._sets.get(path, ()), strict=False)]

    @cached_property
    def _links(self) -> list[list[Cell]]:
        columns = self._objects
        if len(set(map(id, chain(*columns.values())))) == sum(map(len, columns.values())):
            return []
        found = defaultdict(list)
        for path in sorted(columns):
            for row, value in enumerate(columns[path]):
                if type(value) not in (tuple, frozenset):
                    found[id(value)].append((path, row))
        return [link for link in found.values() if len(link) > 1]

    def patch_of_numbers(self) -> Patch | None:
        whole = Patch()
        for (path, row), number in self.numbers:
            describe_scalar(self._locate[path](whole, row), number, None)
        return whole if self.numbers else None

    def patch_for(self, decoded: Any, orders: Orders) -> Patch | None:
        """What a copy that has been through JSON lacks. It names keys as the copy has them, where 0 may be 0.0."""
        elsewhere = (id(it) for path, column in self._objects.items() if "()" not in path for it in column)
        if self._passed_over and (lost := self._passed_over.keys() - elsewhere):
            raise ValueError(f"JSON would lose {self._passed_over[lost.pop()]}, a cached_property within another")
        whole = Patch()
        for path, row in self._cached:
            self._locate[path](whole, row)
        copy = Outline(self._name, patched(decoded, whole, orders, {}), (self, orders))
        for path, row in chain(self._changes(copy), dict(self.numbers)):
            describe_scalar(copy._locate[path](whole, row), self._scalars[path][row], copy._scalars[path][row])
        for path, containers in self._objects.items():
            for row in compress(count(), map(is_not, map(type, containers), map(type, copy._objects[path]))):
                if type(containers[row]) in CONTAINERS:
                    copy._locate[path](whole, row).container = type(containers[row]).__name__
        for (path, row), order in self._reordered.items():
            copy._locate[path](whole, row).order = order
        for number, link in enumerate(self._links, 1):
            for path, row in link:
                patch, cls = copy._locate[path](whole, row), self._objects[path][row].__class__
                patch.links, patch.frozen, patch.slice = [number], _is_frozen(cls), cls is SharedSlice
        return None if whole == Patch() and not copy._links else whole

    def check_copy(self, restored: Any, orders: Orders) -> None:
        copy = Outline(self._name, restored, (self, orders))
        for path, _ in self._changes(copy):
            raise ValueError(f"JSON would change {path}: look for a time whose zone is no ZoneInfo or timezone")
        if (self._links, self._reordered) != (copy._links, copy._reordered):
            raise ValueError("JSON would change which objects are in several places, or their order")

    def _changes(self, copy: "Outline") -> Iterator[Cell]:
        for path in chain(self._shapes, copy._shapes.keys() - self._shapes.keys()):
            if self._shapes.get(path) != copy._shapes.get(path):
                raise ValueError(f"JSON would change {path}: look for a value that is not of its annotated type")
        for path, ours in self._scalars.items():
            theirs, classes = copy._scalars[path], list(map(type, ours))
            if {datetime, time, Decimal}.intersection(classes) or classes != list(map(type, theirs)) or ours != theirs:
                yield from ((path, row) for row, it in enumerate(ours) if _exactly(it) != _exactly(theirs[row]))


def _arranged(members: Any, model: tuple[Any, ...]) -> list[Any]:
    ranks = dict(zip(model, count()))
    return sorted(members, key=lambda it: ranks.get(it, 0))


def _among(locate: Locate, rows: list[int]) -> Locate:
    return lambda whole, row: locate(whole, rows[row])


def _field(locate: Locate, step: str) -> Locate:
    return lambda whole, row: locate(whole, row).parts.setdefault(step, Patch())


def _within(locate: Locate, starts: list[int], table: str, step: Callable[[int], str] | None = None) -> Locate:
    def find(whole: Patch, row: int) -> Patch:
        container = bisect(starts, row) - 1
        patches: dict[str, Patch] = getattr(locate(whole, container), table)
        return patches.setdefault(step(row) if step else str(row - starts[container]), Patch())

    return find


@cache
def _sort(cls: type) -> type:
    """A patch can turn a value into another class of the same sort."""
    return object if issubclass(cls, SCALARS) else list if cls is SharedSlice else CONTAINERS.get(cls, cls)


def _exactly(value: Any) -> tuple[Any, ...]:
    """All that a program can tell of a scalar, since `==` overlooks classes and zones, and fails for NaN."""
    if isinstance(value, (datetime, time)):
        zone = value.tzinfo
        rules = zone.key if isinstance(zone, ZoneInfo) else zone and zone.utcoffset(None)
        return type(value), value.isoformat(), value.fold, rules, offset_name(value)
    return type(value), repr(value) if isinstance(value, (float, Decimal)) else value


@cache
def _is_frozen(cls: type) -> bool:
    settings = getattr(cls, "__dataclass_params__", None) or getattr(cls, "__struct_config__", None)
    return issubclass(cls, (tuple, frozenset)) or bool(settings and settings.frozen)


def _attributes(cls: type, values: list[Any]) -> list[str]:
    names = {name for base in cls.__mro__ for name in getattr(base, "__slots__", ())} - {"__weakref__", "__dict__"}
    if is_dataclass(cls):
        names.update(field.name for field in fields(cls))
    if hasattr(values[0], "__dict__"):
        names.update(chain.from_iterable(map(vars, values)))
    return sorted(names)
