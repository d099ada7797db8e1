"""The application's types as JSON: which ones it can carry, and how to read what a Go replica wrote."""

import dis
import math
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from json import JSONEncoder
from operator import attrgetter
from typing import Any, get_origin

from msgspec import Raw, ValidationError, json, to_builtins
from msgspec import inspect as kinds

from .patch import Patch
from .schema import CLASSES, RECORDS, Schema
from .sets import Orders, sets_in

NOT_KEYS = *RECORDS, kinds.CollectionType, kinds.TupleType, kinds.BoolType, kinds.NoneType, kinds.UnionType
NANOSECONDS = re.compile(rb":\d\d\.\d{6}0{0,2}[1-9]")
UNTYPED = json.Decoder(float_hook=Raw)
SORTED = JSONEncoder(sort_keys=True)  # which tells infinity from null
NEARLY_INFINITE = {math.inf: 10**308, -math.inf: -(10**308)}  # to pass the checks that infinity has passed
STAND_INS = None, 0, "", False, "1970-01-01T00:00:00Z", "1970-01-01", "00:00:00", "P0D", "0" * 32

Fitted = Callable[[Any, kinds.Type], Any]


class Replaceable:
    """A scalar of JSON that a patch will replace."""

    def __init__(self, value: Any, number: str = "") -> None:
        self.value, self.number = value, number


class Codec:
    def __init__(self, annotation: Any, *, is_state: bool = False) -> None:
        self._schema = Schema(annotation)
        for part in self._schema.parts if is_state else ():
            _check_part_of_state(part)
        self._has_times = any(isinstance(part, kinds.DateTimeType) for part in self._schema.parts)
        self.decode_own = json.Decoder(annotation).decode
        self._decode_laxly = json.Decoder(annotation, strict=False).decode

    def decode(self, data: bytes | Raw) -> Any:
        """Reads what a replica in either language wrote."""
        return self._decode(data, None, lambda scalar, _: scalar)[0]

    def decode_for_patch(self, data: Raw, patch: Patch | None, *, is_final: bool = True) -> tuple[Any, Orders]:
        """A scalar that is not of its annotated type gets a stand-in, if the patch will replace it, or may yet."""

        def fitted(scalar: Any, kind: kinds.Type, is_exact: bool = False) -> Any:
            if type(scalar) is Replaceable:
                if is_exact and scalar.number:
                    return scalar.number if self._fits(0.5, kind) and not self._fits("", kind) else 0
                scalar = scalar.value
            elif is_final:
                return scalar
            if self._fits(scalar, kind):
                return scalar
            choices = kind.values if isinstance(kind, kinds.LiteralType) else list(kind.cls) if isinstance(kind, kinds.EnumType) else STAND_INS
            return next((it for it in choices if self._fits(it, kind)), scalar)

        try:
            value, adapted = self._decode(data, patch, fitted)
        except Exception as error:
            if isinstance(error, ValidationError) and not error.__cause__:
                raise
            # A record's own check has refused a stand-in. Only a lax decoder takes infinity itself, as text.
            adapted = self._adapt(data, patch, partial(fitted, is_exact=True))
            value = self._decode_laxly(adapted)
        written = UNTYPED.decode(adapted) if self._schema.holders_of_sets else None
        return value, Orders(sets_in(value, written, self._schema.whole, self._schema))

    def canonical(self, value: Any) -> tuple[str, str]:
        """Its types and its value, as text that is the same in every process, whatever the order of its sets and dicts."""
        written = to_builtins(value, str_keys=True, enc_hook=lambda raw: bytes(raw).decode())
        for _, members, _ in sets_in(value, written, self._schema.whole, self._schema, is_live=True):
            members.sort(key=SORTED.encode)
        return self._schema.layout, SORTED.encode(written)

    def _fits(self, scalar: Any, kind: kinds.Type) -> bool:
        with suppress(ValidationError):
            return type(scalar) is CLASSES.get(type(kind)) or bool(self._schema.read_each([scalar], kind))
        return False

    def _decode(self, data: bytes | Raw, patch: Patch | None, fitted: Fitted) -> tuple[Any, bytes | Raw]:
        with suppress(ValidationError):
            if not (self._has_times and NANOSECONDS.search(memoryview(data))):
                return self.decode_own(data), data
        adapted = self._adapt(data, patch, fitted)
        return self.decode_own(adapted), adapted

    def _adapt(self, data: bytes | Raw, patch: Patch | None, fitted: Fitted) -> bytes:
        return json.encode(_adapted(_marked(UNTYPED.decode(data), patch), self._schema.whole, fitted), enc_hook=attrgetter("value"))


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


def _marked(written: Any, patch: Patch | None) -> Any:
    if not patch:
        return written
    if isinstance(written, dict):  # A patch names a float key 0 as 0.0.
        return {key: _marked(it, patch.parts.get(key if key in patch.parts or f"{key}.0" in written else f"{key}.0")) for key, it in written.items()}
    if isinstance(written, list):
        return [_marked(it, patch.parts.get(str(index))) for index, it in enumerate(written)]
    if patch.number:
        return Replaceable(NEARLY_INFINITE.get(float(patch.number), 0), repr(float(patch.number)))
    return Replaceable(written) if patch.python else written


def _adapted(value: Any, kind: kinds.Type, fitted: Fitted) -> Any:
    value = _from_go(value, kind, fitted)
    return value if isinstance(value, (list, dict)) else fitted(value, kind)


def _from_go(value: Any, kind: kinds.Type, fitted: Fitted) -> Any:
    """Go writes null for an unset slice or map, and its times are finer than Python's."""
    within = partial(_adapted, fitted=fitted)
    match value, kind:
        case _, kinds.Metadata():
            return _from_go(value, kind.type, fitted)
        case _, kinds.UnionType() if value is not None or not kind.includes_none:
            for choice in kind.types:
                value = _from_go(value, choice, fitted)
        case None, kinds.CollectionType():
            return []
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
        case list(), kinds.StructType(array_like=True) if kind.tag is None or value[:1] == [kind.tag]:
            types = [kinds.AnyType()] * (kind.tag is not None) + [field.type for field in kind.fields]
            return list(map(within, value, types)) + value[len(types) :]
        case dict(), kinds.DictType():
            return {key: within(item, kind.value_type) for key, item in value.items()}
        case dict(), kinds.StructType() if kind.tag_field and value.get(kind.tag_field, kind.tag) != kind.tag:
            pass
        case dict(), kinds.DataclassType() | kinds.StructType() | kinds.TypedDictType():
            fields = {field.encode_name: field.type for field in kind.fields}
            return {key: within(item, fields.get(key, kinds.AnyType())) for key, item in value.items()}
    return value
