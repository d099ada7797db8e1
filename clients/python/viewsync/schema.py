"""The types within an annotation, and how to read a value of any one of them."""

from collections.abc import Iterator
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any, Literal, Union
from uuid import UUID

from msgspec import Raw, json
from msgspec import inspect as kinds

RECORDS = kinds.DataclassType, kinds.StructType, kinds.TypedDictType, kinds.NamedTupleType
BUILT_IN = None, bool, int, float, str, bytes, bytearray, datetime, date, time, timedelta, Decimal, UUID, Raw, list, set, frozenset, dict
CLASSES: dict[type, Any] = {type(kinds.type_info(it)): it for it in BUILT_IN}
CLASSES |= {kinds.TupleType: tuple, kinds.VarTupleType: tuple, kinds.UnionType: Union, kinds.LiteralType: Literal}


class Schema:
    def __init__(self, annotation: Any) -> None:
        self.whole = kinds.type_info(annotation)
        self.parts = list(_parts(self.whole, set()))
        sets = kinds.SetType, kinds.FrozenSetType
        self.holders_of_sets = {id(part) for part in self.parts if any(isinstance(it, sets) for it in _parts(part, set()))}
        self.layout = repr([(type(it).__name__, [field.encode_name for field in getattr(it, "fields", ())]) for it in self.parts])
        self._readers: dict[int, json.Decoder[list[Any]]] = {}
        self._key_readers: dict[int, json.Decoder[dict[Any, None]]] = {}

    def read_each(self, written: list[Any], kind: kinds.Type) -> list[Any]:
        if id(kind) not in self._readers:
            self._readers[id(kind)] = json.Decoder(_annotation(kinds.ListType(kind)))
        return self._readers[id(kind)].decode(json.encode(written))

    def read_keys(self, written: dict[str, Any], kind: kinds.DictType) -> list[Any]:
        if id(kind) not in self._key_readers:
            self._key_readers[id(kind)] = json.Decoder(_annotation(kinds.DictType(kind.key_type, kinds.NoneType())))
        return list(self._key_readers[id(kind)].decode(json.encode(dict.fromkeys(written))))


def parts_of(written: Any, kind: kinds.Type) -> tuple[kinds.Type, list[kinds.Type]] | None:
    """The type that this array or object of JSON stands for, and that of each of its parts."""
    unknown: kinds.Type = kinds.AnyType()
    match written, kind:
        case _, kinds.Metadata():
            return parts_of(written, kind.type)
        case _, kinds.UnionType():
            return next(filter(None, (parts_of(written, choice) for choice in kind.types)), None)
        case list(), kinds.CollectionType():
            return kind, [kind.item_type] * len(written)
        case list(), kinds.TupleType() if len(written) == len(kind.item_types):
            return kind, list(kind.item_types)
        case list(), kinds.NamedTupleType() if len(written) <= len(kind.fields):
            return kind, [field.type for field in kind.fields[: len(written)]]
        case list(), kinds.StructType(array_like=True) if kind.tag is None or written[:1] == [kind.tag]:
            types = [unknown] * (kind.tag is not None) + [field.type for field in kind.fields]
            return kind, (types + [unknown] * len(written))[: len(written)]
        case dict(), kinds.DictType():
            return kind, [kind.value_type] * len(written)
        case dict(), kinds.StructType() if kind.array_like or kind.tag_field and written.get(kind.tag_field, kind.tag) != kind.tag:
            pass
        case dict(), kinds.DataclassType() | kinds.StructType() | kinds.TypedDictType():
            fields = {field.encode_name: field.type for field in kind.fields}
            return kind, [fields.get(key, unknown) for key in written]
    return None


def _annotation(kind: kinds.Type) -> Any:
    cls = CLASSES.get(type(kind), Any)
    match kind:
        case kinds.Metadata():
            return _annotation(kind.type)
        case kinds.LiteralType():
            return cls[kind.values]
        case kinds.VarTupleType():
            return cls[_annotation(kind.item_type), ...]
        case kinds.CollectionType() | kinds.TupleType() | kinds.DictType() | kinds.UnionType():
            return cls[tuple(map(_annotation, _inner(kind)))]
    return getattr(kind, "cls", cls)


def _inner(kind: kinds.Type) -> tuple[kinds.Type, ...]:
    match kind:
        case kinds.DictType():
            return kind.key_type, kind.value_type
        case kinds.CollectionType():
            return (kind.item_type,)
        case kinds.TupleType():
            return kind.item_types
        case kinds.UnionType():
            return kind.types
        case kinds.Metadata():
            return (kind.type,)
    return tuple(field.type for field in kind.fields) if isinstance(kind, RECORDS) else ()


def _parts(kind: kinds.Type, seen: set[int]) -> Iterator[kinds.Type]:
    if id(kind) not in seen:
        seen.add(id(kind))
        yield kind
        for part in _inner(kind):
            yield from _parts(part, seen)
