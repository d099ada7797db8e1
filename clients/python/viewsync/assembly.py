"""Reads a state that the decoder has refused, part by part. `apply` made its values, so no check may refuse them."""

from functools import cache
from typing import Any, get_origin

from msgspec import NODEFAULT, UNSET, Struct, ValidationError, json
from msgspec import inspect as kinds

from .errors import MAY_BE_LOCAL
from .patch import Patch, patched
from .schema import RECORDS, Schema, parts_of
from .sets import Orders

# A program uses these as it would the value, but they differ from it, so the snapshot gets a patch there.
MISFITS: dict[type, type] = {cls: type("Misfit", (cls,), {}) for cls in (int, float, str)}
NO_PATCH = Patch()
HOOKS = "__post_init__", "__attrs_post_init__"


class Assembly:
    """A scalar that is not of its annotated type needs a patch. Until the patch `is_final`, it is marked as a misfit."""

    def __init__(self, schema: Schema, *, is_final: bool, runs_hooks: bool = True) -> None:
        self._schema, self._is_final, self._runs_hooks, self.orders = schema, is_final, runs_hooks, Orders(())

    def read(self, written: Any, kind: kinds.Type, patch: Patch, path: str = "$") -> Any:
        if patch.number or patch.python:
            return patched(None, patch, self.orders, {})
        if not (found := parts_of(written, kind)):
            return self._scalar(written, kind, path)
        kind, types = found
        items = written if isinstance(written, dict) else {str(index): it for index, it in enumerate(written)}
        parts = [
            self.read(item, inner, _patch_of(step, items, patch), f"{path}.{step}")
            for (step, item), inner in zip(items.items(), types, strict=True)
        ]
        if isinstance(kind, RECORDS):
            names = [it.encode_name for it in kind.fields] if isinstance(written, list) else list(written)
            has_tag_first = isinstance(written, list) and getattr(kind, "tag", None) is not None
            record = _record(kind, dict(zip(names, parts[has_tag_first:], strict=False)), path)
            if self._runs_hooks:
                _run_hook(record)
            return record
        match kind:
            case kinds.DictType():
                return dict(zip(self._schema.read_keys(written, kind), parts, strict=True))
            case kinds.SetType():
                return self.orders.make(set, parts)
            case kinds.FrozenSetType():
                return self.orders.make(frozenset, parts)
        return parts if isinstance(kind, kinds.ListType) else tuple(parts)

    def _scalar(self, written: Any, kind: kinds.Type, path: str) -> Any:
        try:
            return self._schema.read_each([written], kind)[0]
        except ValidationError as error:
            if self._is_final or isinstance(written, (list, dict)):
                raise ValidationError(str(error).replace("$[0]", path)) from None
        value = json.decode(json.encode(written))
        return MISFITS[type(value)](value) if type(value) in MISFITS else MISFITS[int](bool(value))


def _patch_of(step: str, items: dict[str, Any], patch: Patch) -> Patch:
    """A patch names a float key 0 as 0.0."""
    return patch.parts.get(step if step in patch.parts or f"{step}.0" in items else f"{step}.0", NO_PATCH)


def _record(kind: Any, written: dict[str, Any], path: str) -> Any:
    if missing := [it.encode_name for it in kind.fields if it.required and it.encode_name not in written]:
        raise ValidationError(f"Object missing required field `{missing[0]}` - at `{path}`")
    names = {it.encode_name: it.name for it in kind.fields}
    cls, given = get_origin(kind.cls) or kind.cls, {names[step]: part for step, part in written.items() if step in names}
    if isinstance(kind, kinds.TypedDictType):
        return given
    if isinstance(kind, kinds.StructType):
        if kind.forbid_unknown_fields and (unknown := written.keys() - names.keys() - {kind.tag_field}):
            raise ValidationError(f"Object contains unknown field `{unknown.pop()}` - at `{path}`")
        if not kind.fields:
            return cls()
        record = _unchecked(cls)(**given)
        vars(object)["__class__"].__set__(record, cls)
    else:
        fields = {it.name: given[it.name] if it.name in given else _default(it) for it in kind.fields}
        if isinstance(kind, kinds.NamedTupleType):
            return tuple.__new__(cls, fields.values())
        record = object.__new__(cls)
        for name, part in fields.items():
            object.__setattr__(record, name, part)
    return record


def _run_hook(record: Any) -> None:
    """It may work out an attribute from the fields."""
    try:
        if hook := next((getattr(record, name) for name in HOOKS if hasattr(record, name)), None):
            hook()
    except Exception as error:
        if isinstance(error, MAY_BE_LOCAL):
            raise


def _default(field: kinds.Field) -> Any:
    if field.default_factory is not NODEFAULT:
        return field.default_factory()
    return UNSET if field.default is NODEFAULT else field.default


class _Unannounced:
    """Keeps a subclass out of any registry that the program has of its classes."""

    __slots__ = ()

    def __init_subclass__(cls) -> None:
        pass


@cache
def _unchecked(cls: type[Struct]) -> Any:
    """A `Struct` cannot be made without running its hook."""
    metaclass: Any = type(cls)
    return metaclass(cls.__name__, (_Unannounced, cls), {"__post_init__": lambda _: None})
