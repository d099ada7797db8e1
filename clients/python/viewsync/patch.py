"""What JSON loses of a value, and how to put it back. The Go client reads and writes the same patches."""

import math
from collections import Counter, OrderedDict
from collections.abc import Iterator
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from enum import Enum
from functools import cache, cached_property
from typing import Any, NoReturn
from uuid import UUID
from zoneinfo import ZoneInfo

from msgspec import Raw, Struct, json

from .errors import SharedSliceError
from .sets import Orders

SCALARS = str, int, float, bytes, type(None), Enum, Decimal, UUID, date, time, timedelta, Raw
GO_LOCAL_ZONE = "Local"

# Containers that JSON does not tell apart, each with the plainest of its sort.
CONTAINERS: dict[type, type] = {list: list, tuple: list, set: set, frozenset: set, dict: dict, OrderedDict: dict, Counter: dict}


class Patch(Struct, omit_defaults=True):
    parts: dict[str, "Patch"] = {}  # by field, key or index, as JSON has it
    keys: dict[str, "Patch"] = {}  # for the keys themselves
    links: list[int] = []  # places with the same number hold one object; Go has one for each level of pointer, or 0
    frozen: bool = False  # that object cannot change, so Go need not share it
    slice: bool = False  # that object is a Go slice
    number: str = ""  # NaN or an infinity
    zone: str = ""  # a time's zone in the IANA database
    offset_name: str = ""  # or the name of its fixed offset
    fold: int = 0
    python: tuple[str, str, str] | None = None  # a scalar's module, class and JSON, if its annotation gives another
    container: str = ""  # the same for a container
    order: list[int] = []  # an `OrderedDict`'s keys by their positions in JSON, which overlooks `move_to_end`
    text: bytes = b""  # a Go string that is not UTF-8


class SharedSlice(list[Any]):
    """A list that a Go replica had in several places."""

    def _refuse(self, *_: Any, **__: Any) -> NoReturn:
        raise SharedSliceError("a Go replica keeps this list in several places: replace it with a changed copy")

    append = extend = insert = pop = remove = clear = sort = reverse = _refuse
    __setitem__ = __delitem__ = __iadd__ = __imul__ = _refuse

    def __reduce_ex__(self, _: Any) -> tuple[Any, ...]:
        return list, (list(self),)


def describe_scalar(patch: Patch, value: Any, copy: Any) -> None:
    """Fills in the patch that turns the copy, which JSON gave, into the value."""
    if isinstance(value, (datetime, time)):
        patch.fold = value.fold
        if isinstance(value.tzinfo, ZoneInfo):
            patch.zone = value.tzinfo.key or ""
        patch.offset_name = offset_name(value)
        if type(value) is type(copy):
            return
    if type(value) is float and not math.isfinite(value):
        patch.number = repr(value)
    else:
        patch.python = type(value).__module__, type(value).__qualname__, json.encode(value).decode()


def offset_name(moment: datetime | time) -> str:
    zone = moment.tzinfo
    is_named = isinstance(zone, timezone) and str(zone) != str(timezone(zone.utcoffset(None)))
    return str(zone) if is_named else ""


def patched(value: Any, patch: Patch | None, orders: Orders, shared: dict[tuple[int, type], Any]) -> Any:
    """Changes the value in place where it can. `shared` gathers the objects that are in several places."""
    if patch is None:
        return value
    if patch.text:
        raise ValueError(f"Python cannot hold the Go string {patch.text[:40]!r}, which is not UTF-8")
    if patch.parts or patch.keys:
        value = _with_parts(value, patch, orders, shared)
    if patch.container:
        container, members = {cls.__name__: cls for cls in CONTAINERS}[patch.container], orders.of(value)
        value = orders.make(container, members) if members else container(value)
    if patch.order:
        for key in map(list(value).__getitem__, patch.order):
            value.move_to_end(key)
    if patch.python:
        module, name, text = patch.python
        value = json.decode(text, type=_scalar_class(module, name))
    if patch.number:
        value = float(patch.number)
    if isinstance(value, (datetime, time)):
        value = _in_zone(value.replace(fold=patch.fold), patch)
    if patch.links:
        if patch.slice and type(value) is list:
            value = SharedSlice(value)
        value = shared.setdefault((patch.links[-1], type(value)), value)
    return value


def _with_parts(value: Any, patch: Patch, orders: Orders, shared: dict[tuple[int, type], Any]) -> Any:
    def each(items: Any, steps: list[str], patches: dict[str, Patch]) -> list[Any]:
        if missing := patches.keys() - steps:
            raise ValueError(f"a snapshot describes a part {min(missing)!r}, which its {type(value).__name__} lacks")
        return [patched(item, patches.get(step), orders, shared) for item, step in zip(items, steps, strict=True)]

    if isinstance(value, dict):
        steps = list(map(key_text, value))
        return dict(zip(each(value, steps, patch.keys), each(value.values(), steps, patch.parts), strict=True))
    if isinstance(value, (set, frozenset)):
        if (members := orders.of(value)) is None:  # A set that JSON lacks stays as the program has made it.
            return value
        return orders.make(type(value), each(members, list(map(str, range(len(members)))), patch.parts))
    if isinstance(value, (list, tuple)):
        make = getattr(value, "_make", type(value))
        return make(each(value, list(map(str, range(len(value)))), patch.parts))
    if isinstance(value, SCALARS):
        raise ValueError(f"a snapshot describes the parts of what is a {type(value).__name__} here")
    names = {step: name for name, step in renamed_fields(value.__class__).items()}
    for step, inner in sorted(patch.parts.items(), key=lambda it: is_cached(type(value), it[0])):
        # A later program may have dropped the field. This also fills a `cached_property`.
        if hasattr(value, name := names.get(step, step)):
            part = patched(getattr(value, name), inner, orders, shared)
            if isinstance(value, Struct):
                getattr(type(value), name).__set__(value, part)
            else:
                object.__setattr__(value, name, part)
    return value


def is_cached(cls: type, name: str) -> bool:
    return isinstance(getattr(cls, name, None), cached_property)


def key_text(key: Any) -> str:
    return key if type(key) is str else next(iter(json.decode(json.encode({key: 0}))))


def renamed_fields(cls: type) -> dict[str, str]:
    """Where JSON has each attribute, if that may not be under its own name."""
    if not issubclass(cls, Struct):
        return {}
    if cls.__struct_config__.array_like:
        return {name: str(n) for n, name in enumerate(cls.__struct_fields__, int(cls.__struct_config__.tag is not None))}
    return dict(zip(cls.__struct_fields__, cls.__struct_encode_fields__, strict=True))


def _in_zone(moment: datetime | time, patch: Patch) -> datetime | time:
    offset = moment.utcoffset()
    if patch.offset_name and offset is not None:
        return moment.replace(tzinfo=timezone(offset, patch.offset_name))
    if patch.zone in ("", GO_LOCAL_ZONE):
        return moment
    moved = moment.replace(tzinfo=ZoneInfo(patch.zone))
    # Go has no fold, so only the offset says which of a repeated hour it means.
    return moved.replace(fold=1) if moved.utcoffset() != offset == moved.replace(fold=1).utcoffset() else moved


@cache
def _scalar_class(module: str, name: str) -> type:
    """It imports nothing, so a snapshot cannot run code. The class may have moved to another module."""
    named = {cls for base in SCALARS for cls in _family(base) if cls.__qualname__ == name}
    found = {cls for cls in named if cls.__module__ == module} or named
    if len(found) != 1:
        raise ValueError(f"the state holds a {module}.{name}, and this program has {len(found)} classes of that name")
    return found.pop()


def _family(cls: type[object]) -> Iterator[type]:
    yield cls
    for child in cls.__subclasses__():
        yield from _family(child)
