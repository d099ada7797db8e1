"""The application's types as JSON: which ones it can carry, and how to read what a Go replica wrote."""

import dis
import re
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum
from json import JSONEncoder, loads
from typing import Any, get_origin

from msgspec import NODEFAULT, Raw, ValidationError, json, to_builtins
from msgspec import inspect as kinds

from .assembly import HOOKS, NO_PATCH, Assembly
from .patch import Patch
from .schema import RECORDS, Schema, parts_of
from .sets import Orders, sets_in

NOT_KEYS = *RECORDS, kinds.CollectionType, kinds.TupleType, kinds.BoolType, kinds.NoneType, kinds.UnionType
NANOSECONDS = re.compile(rb":\d\d\.\d{6}0{0,2}[1-9]")
UNTYPED = json.Decoder(float_hook=Raw)
ANY_FIELD = "*"
MOVE_ASSIGNMENTS = "move its assignments to a function that makes the object"
SORTED = JSONEncoder(sort_keys=True)  # which tells infinity from null


class Codec:
    def __init__(self, annotation: Any, *, is_state: bool = False) -> None:
        self._schema = Schema(annotation)
        self.layout = self._schema.layout
        for part in self._schema.parts if is_state else ():
            _check_part_of_state(part)
        self._has_times = any(isinstance(part, kinds.DateTimeType) for part in self._schema.parts)
        self._has_hooks = any(hasattr(get_origin(it.cls) or it.cls, name) for it in self._schema.parts if isinstance(it, RECORDS) for name in HOOKS)
        self._defaulted = {id(it): {f.encode_name: _has_nonzero_default(f) for f in it.fields if not f.required} for it in self._schema.parts if isinstance(it, RECORDS)}
        self._omits_defaults = any((get_origin(it.cls) or it.cls).__struct_config__.omit_defaults for it in self._schema.parts if isinstance(it, kinds.StructType))
        self.decode_own = json.Decoder(annotation).decode

    def decode(self, data: bytes | Raw) -> Any:
        """Reads what a replica in either language wrote."""
        with suppress(ValidationError):
            if not self._may_round(data):
                return self.decode_own(data)
        return self.decode_own(json.encode(_from_go(UNTYPED.decode(data), self._schema.whole)))

    def check_unchanged(self, data: Raw) -> None:
        """Decoding runs each record's hook a second time."""
        if self._has_hooks:
            whole, assembly = self._schema.whole, Assembly(self._schema, is_final=True, runs_hooks=False)
            written = _from_go(UNTYPED.decode(data), whole)
            with suppress(AttributeError):  # A record's hash may need what its hook works out.
                hooked, plain = self.decode_own(json.encode(written)), assembly.read(written, whole, NO_PATCH)
                if loads(self.canonical(hooked)) != loads(self.canonical(plain)):
                    raise TypeError(f"a __post_init__ changes the value again when it is read: {MOVE_ASSIGNMENTS}")

    def decode_state(self, data: Raw, patch: Patch | None, *, is_final: bool = True) -> tuple[Any, Orders]:
        """Reads a state for its patch. Until that `is_final`, this process is the writer, and is finding out what JSON has lost."""
        with suppress(Exception):
            if is_final and not patch:
                return self.decode(data), Orders(())
            if not self._may_round(data):
                value, written = self.decode_own(data), UNTYPED.decode(data) if self._schema.holders_of_sets else None
                return value, Orders(sets_in(value, written, self._schema.whole, self._schema))
        assembly, written = Assembly(self._schema, is_final=is_final), UNTYPED.decode(data)
        if is_final:
            written = _from_go(written, self._schema.whole)
        return assembly.read(written, self._schema.whole, patch or NO_PATCH), assembly.orders

    def defaults_left_out(self, data: Raw) -> list[str]:
        """The fields that Go would take for zero in this process's JSON, although they are not."""
        return sorted({name for name, is_nonzero, _ in self._missing(UNTYPED.decode(data), self._schema.whole) if is_nonzero}) if self._omits_defaults else []

    def check_defaults(self, data: Raw, omits: list[str], what: str = "snapshot") -> None:
        """Refuses Go's JSON if a default would replace a value. Go leaves out the fields in `omits` when they are zero."""
        for name, is_nonzero, record in self._missing(UNTYPED.decode(data), self._schema.whole) if any(self._defaulted.values()) else ():
            if {_plain_name(name), ANY_FIELD} & {*map(_plain_name, omits * is_nonzero)} or _plain_name(name) in map(_plain_name, record):
                raise ValidationError(f"a Go {what} lacks the field {name!r}: give it that json tag, without omitempty or omitzero")

    def _missing(self, written: Any, kind: kinds.Type) -> Iterator[tuple[str, bool, dict[str, Any]]]:
        """Each field that would get a default, whether that is other than zero, and its record."""
        if found := parts_of(written, kind):
            if isinstance(written, dict):
                yield from ((*it, written) for it in self._defaulted.get(id(found[0]), {}).items() if it[0] not in written)
            for part, its_kind in zip(written.values() if isinstance(written, dict) else written, found[1], strict=True):
                yield from self._missing(part, its_kind)

    def canonical(self, value: Any, *, sorts_dicts: bool = True) -> str:
        """Text that is the same in every process, whatever the order of its sets and dicts."""
        written = to_builtins(value, str_keys=True, enc_hook=lambda raw: bytes(raw).decode())
        for _, members, _ in sets_in(value, written, self._schema.whole, self._schema, is_live=True):
            members.sort(key=SORTED.encode)
        return JSONEncoder(sort_keys=sorts_dicts).encode(written)

    def _may_round(self, data: bytes | Raw) -> bool:
        return self._has_times and bool(NANOSECONDS.search(memoryview(data)))


def _plain_name(name: str) -> str:
    return name.replace("_", "").lower()


def _has_nonzero_default(field: kinds.Field) -> bool:
    """A factory of the program's own is not run, since it may have effects."""
    if field.default_factory is NODEFAULT:
        if isinstance(field.type, kinds.UnionType) and field.type.includes_none:
            return field.default is not NODEFAULT and field.default is not None
        return field.default is not NODEFAULT and bool(field.default.value if isinstance(field.default, Enum) else field.default)
    if isinstance(field.type, RECORDS) and field.default_factory is field.type.cls:
        return any(map(_has_nonzero_default, field.type.fields))
    return field.default_factory not in (list, dict, set, frozenset, tuple, bytearray, str, int, float)


def _check_part_of_state(kind: kinds.Type) -> None:
    if isinstance(kind, kinds.CustomType) and kind.cls is not object:
        raise TypeError(f"a snapshot cannot carry a {kind.cls.__name__}: use a dict, a list or a dataclass")
    if isinstance(kind, kinds.DictType) and isinstance(kind.key_type, NOT_KEYS):
        keys = type(kind.key_type).__name__.removesuffix("Type").lower()
        raise TypeError(f"a snapshot cannot carry a dict with {keys} keys: use str or int")
    if hook := _hook_that_assigns(kind):
        raise TypeError(f"{hook} would change the state whenever a snapshot is read: {MOVE_ASSIGNMENTS}")


def _hook_that_assigns(kind: kinds.Type) -> str:
    for base in (get_origin(kind.cls) or kind.cls).__mro__ if isinstance(kind, RECORDS) else ():
        for name in HOOKS:
            hook = vars(base).get(name)
            if hook and any(step.opname in ("STORE_ATTR", "STORE_SUBSCR") for step in dis.get_instructions(hook)):
                return f"{base.__name__}.{name}"
    return ""


def _from_go(value: Any, kind: kinds.Type) -> Any:
    """Go writes null for an unset slice or map, and its times are finer than Python's."""
    if found := parts_of(value, kind):
        if isinstance(value, dict):
            return dict(zip(value, map(_from_go, value.values(), found[1]), strict=True))
        return list(map(_from_go, value, found[1]))
    match value, kind:
        case _, kinds.Metadata():
            return _from_go(value, kind.type)
        case _, kinds.UnionType() if value is not None or not kind.includes_none:
            for choice in kind.types:
                value = _from_go(value, choice)
        case None, kinds.CollectionType():
            return []
        case None, kinds.DictType():
            return {}
        case None, kinds.BytesType() | kinds.ByteArrayType():
            return ""
        case str(), kinds.DateTimeType() if NANOSECONDS.search(value.encode()):
            raise ValidationError(f"Python cannot hold the time {value}: truncate it to microseconds")
    return value
