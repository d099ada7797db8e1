"""A snapshot treats a set as a list, in the order that its JSON has. Each process has another order of its own."""

from collections.abc import Iterable, Iterator
from typing import Any, get_origin

from msgspec import inspect as kinds

from .schema import Schema

# A set, its JSON, and the members that this gives, in order.
Found = tuple[Any, list[Any], list[Any]]


class Orders:
    """The members of each set in a value that has been decoded."""

    def __init__(self, found: Iterable[Found]) -> None:
        # It keeps each set, so that its `id` is not used again.
        self._members = {id(value): (value, members) for value, _, members in found}

    def of(self, value: Any) -> list[Any] | None:
        return self._members[id(value)][1] if id(value) in self._members else None

    def make(self, cls: type, members: list[Any]) -> Any:
        value = cls(members)
        self._members[id(value)] = value, members
        return value


def sets_in(value: Any, written: Any, kind: kinds.Type, schema: Schema, is_live: bool = False) -> Iterator[Found]:
    """`written` is the JSON that the value was read from, or has just given. A set comes after those within it."""
    if not written or id(kind) not in schema.holders_of_sets:
        return
    parts: Iterable[tuple[Any, Any, kinds.Type]] = ()
    match kind:
        case kinds.SetType() | kinds.FrozenSetType() if isinstance(value, (set, frozenset)):
            members = list(value) if is_live else schema.read_each(written, kind.item_type)
            for member in zip(members, written, strict=True) if id(kind.item_type) in schema.holders_of_sets else ():
                yield from sets_in(*member, kind.item_type, schema, is_live)
            yield value, written, members
        case kinds.Metadata():
            parts = [(value, written, kind.type)]
        case kinds.UnionType():
            parts = ((value, written, choice) for choice in kind.types)
        case kinds.CollectionType() if isinstance(value, (list, tuple)):
            parts = ((*it, kind.item_type) for it in zip(value, written, strict=True))
        case kinds.TupleType() if isinstance(value, tuple):
            parts = zip(value, written, kind.item_types, strict=True)
        case kinds.NamedTupleType() if isinstance(value, tuple):
            parts = zip(value, written, (it.type for it in kind.fields), strict=False)
        case kinds.DictType() if isinstance(value, dict):
            parts = ((*it, kind.value_type) for it in zip(dict.values(value), written.values(), strict=True))
        case kinds.TypedDictType() if isinstance(value, dict):
            parts = ((value.get(it.name), written.get(it.name), it.type) for it in kind.fields)
        case kinds.DataclassType() | kinds.StructType() if type(value) is (get_origin(kind.cls) or kind.cls):
            if isinstance(kind, kinds.StructType) and kind.array_like:
                written = dict(zip((it.encode_name for it in kind.fields), written[kind.tag is not None :], strict=False))
            parts = ((getattr(value, it.name, None), written.get(it.encode_name), it.type) for it in kind.fields)
    for part in parts:
        yield from sets_in(*part, schema, is_live)
