"""The application's types as JSON: which ones it can carry, and how to read what a Go replica wrote."""

import dis
import re
from collections.abc import Iterator
from functools import partial
from typing import Any, get_origin

from msgspec import Raw, ValidationError, json
from msgspec import inspect as kinds

RECORDS = kinds.DataclassType, kinds.StructType, kinds.TypedDictType, kinds.NamedTupleType
NOT_KEYS = *RECORDS, kinds.CollectionType, kinds.TupleType, kinds.BoolType, kinds.NoneType, kinds.UnionType
NANOSECONDS = re.compile(rb":\d\d\.\d{6}0{0,2}[1-9]")
UNTYPED = json.Decoder(float_hook=Raw)


class Codec:
    def __init__(self, annotation: Any, *, is_state: bool = False) -> None:
        self._kind = kinds.type_info(annotation)
        parts = list(_parts(self._kind, set()))
        for part in parts if is_state else ():
            _check_part_of_state(part)
        self._has_times = any(isinstance(part, kinds.DateTimeType) for part in parts)
        self.decode_own = json.Decoder(annotation).decode

    def decode(self, data: bytes | Raw, *, lacks_numbers: bool = False) -> Any:
        """Reads what a replica in either language wrote. With `lacks_numbers`, null can stand for a float."""
        try:
            if not (self._has_times and NANOSECONDS.search(memoryview(data))):
                return self.decode_own(data)
        except ValidationError:
            pass
        return self.decode_own(json.encode(_adapted(UNTYPED.decode(data), self._kind, lacks_numbers)))


def _parts(kind: kinds.Type, seen: set[int]) -> Iterator[kinds.Type]:
    if id(kind) in seen:
        return
    seen.add(id(kind))
    yield kind
    inner: tuple[kinds.Type, ...] = ()
    if isinstance(kind, RECORDS):
        inner = tuple(field.type for field in kind.fields)
    elif isinstance(kind, kinds.DictType):
        inner = kind.key_type, kind.value_type
    elif isinstance(kind, kinds.CollectionType):
        inner = (kind.item_type,)
    elif isinstance(kind, kinds.TupleType):
        inner = kind.item_types
    elif isinstance(kind, kinds.UnionType):
        inner = kind.types
    elif isinstance(kind, kinds.Metadata):
        inner = (kind.type,)
    for part in inner:
        yield from _parts(part, seen)


def _check_part_of_state(kind: kinds.Type) -> None:
    if isinstance(kind, kinds.CustomType) and kind.cls is not object:
        raise TypeError(f"a snapshot cannot carry a {kind.cls.__name__}: use a dict, a list or a dataclass")
    if isinstance(kind, kinds.DictType) and isinstance(kind.key_type, NOT_KEYS):
        keys = type(kind.key_type).__name__.removesuffix("Type").lower()
        raise TypeError(f"a snapshot cannot carry a dict with {keys} keys: use str or int")
    if isinstance(kind, RECORDS):
        for base in (get_origin(kind.cls) or kind.cls).__mro__:
            for name in "__post_init__", "__attrs_post_init__":
                hook = vars(base).get(name)
                if hook and any(step.opname in ("STORE_ATTR", "STORE_SUBSCR") for step in dis.get_instructions(hook)):
                    raise TypeError(
                        f"{base.__name__}.{name} would change the state whenever a snapshot is read: "
                        "move its assignments to a function that makes the object"
                    )


def _adapted(value: Any, kind: kinds.Type, lacks_numbers: bool) -> Any:
    """Go writes null for an unset slice or map, and its times are finer than Python's."""
    within = partial(_adapted, lacks_numbers=lacks_numbers)
    match value, kind:
        case _, kinds.Metadata():
            return within(value, kind.type)
        case _, kinds.UnionType() if value is not None or not kind.includes_none:
            for choice in kind.types:
                value = within(value, choice)
        case None, kinds.CollectionType():
            return []
        case None, kinds.FloatType() if lacks_numbers:
            return 0.0
        case None, kinds.DictType():
            return {}
        case None, kinds.BytesType() | kinds.ByteArrayType():
            return ""
        case str(), kinds.DateTimeType() if NANOSECONDS.search(value.encode()):
            raise ValidationError(f"Python cannot hold the time {value}: truncate it to microseconds")
        case list(), kinds.CollectionType():
            return [within(item, kind.item_type) for item in value]
        case list(), kinds.TupleType() if len(value) == len(kind.item_types):
            return list(map(within, value, kind.item_types))
        case list(), kinds.NamedTupleType() if len(value) <= len(kind.fields):
            return list(map(within, value, (field.type for field in kind.fields)))
        case dict(), kinds.DictType():
            return {key: within(item, kind.value_type) for key, item in value.items()}
        case dict(), kinds.StructType() if kind.tag_field and value.get(kind.tag_field, kind.tag) != kind.tag:
            pass
        case dict(), kinds.DataclassType() | kinds.StructType() | kinds.TypedDictType():
            fields = {field.encode_name: field.type for field in kind.fields}
            return {key: within(item, fields.get(key, kinds.AnyType())) for key, item in value.items()}
    return value
