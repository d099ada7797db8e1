"""shapes.py COUNT: Python states of generated types, with what Go lacks, come out of a snapshot exactly as they went in.

Each is read by another process, whose sets have another order.
"""

import json
import math
import os
import random
import subprocess
import sys
from collections import OrderedDict
from dataclasses import fields, is_dataclass, make_dataclass
from datetime import UTC, datetime
from decimal import Decimal
from enum import StrEnum
from typing import Annotated, NamedTuple, TypedDict
from zoneinfo import ZoneInfo

import msgspec
from viewsync.machine import Machine

Status = StrEnum("Status", ["sold", "held"])
# Some values are not of their type.
SCALARS = [
    (int, [0, 8, 16, 2**70, True, 2.5]),
    (float, [0, 0.5, -0.0, math.inf, -math.inf]),
    (str, ["", "ann", "bob", "cat", Status.sold, None]),
    (Status, [Status.sold, "held"]),
    (Decimal, [Decimal("1.10"), Decimal(7)]),
    (datetime, [datetime(2027, 6, 1, tzinfo=zone) for zone in (UTC, ZoneInfo("Europe/London"))]),
]
HASHABLE = "scalar", "frozenset", "tuple", "named", "frozen", "identity", "tagged"
OTHERS = "set", "list", "dict", "ordered", "typed", "optional"


class Faults:
    """A negative seed also puts None in any place, and gives records a check that they fail once they have been made."""

    dice, is_making = None, False

    @classmethod
    def strike(cls, chance):
        return cls.dice and cls.dice.random() < chance

    @staticmethod
    def check(record):
        assert Faults.is_making


def any_type(dice, depth, is_hashable=False):
    """An annotation, and a function that makes a value or picks an earlier one."""
    shape, made = dice.choice(HASHABLE + (() if is_hashable else OTHERS)) if depth else "scalar", []
    annotation, make = of_shape(dice, shape, depth, is_hashable and shape != "identity" or shape.endswith("set"))

    def make_or_pick():
        made.append(dice.choice(made) if made and dice.random() < 0.3 else make())
        return None if Faults.strike(0.02) else made[-1]

    return annotation, make_or_pick


def of_shape(dice, shape, depth, is_hashable):
    if shape == "scalar":
        annotation, values = dice.choice(SCALARS)
        return annotation, lambda: dice.choice(values)
    (one, first), (other, second) = (any_type(dice, depth - 1, is_hashable) for _ in range(2))
    both = [("one", one), ("other_one", other)]
    methods = {"__post_init__": Faults.check} if Faults.strike(0.1) else {}

    def some():
        return [first() for _ in range(dice.randrange(5))]

    def reordered():
        items = OrderedDict(enumerate(some()))
        for key in dice.sample(list(items), len(items)):
            items.move_to_end(key)
        return items

    match shape:
        case "set" | "frozenset" | "list":
            cls = {"set": set, "frozenset": frozenset, "list": list}[shape]
            return Annotated[cls[one], msgspec.Meta(title="some")], lambda: cls(some())
        case "tuple":
            return tuple[one, other], lambda: (first(), second())
        case "dict":
            return dict[float, one], lambda: dict(enumerate(some()))
        case "ordered":
            return dict[int, one], reordered
        case "optional":
            return tuple[one, ...] | None, lambda: dice.choice([None, tuple(some())])
        case "tagged":
            settings = dict(frozen=True, tag=True, rename="camel", array_like=dice.random() < 0.5)
            seat, parking = (msgspec.defstruct(name, both, namespace=methods, **settings) for name in ("Seat", "Parking"))
            return seat | parking, lambda: dice.choice([seat, parking])(first(), second())
        case "typed":
            cls = TypedDict("Typed", dict(both))
        case "named":
            cls = NamedTuple("Named", both)
        case _:
            cls = make_dataclass("Record", both, namespace=methods, frozen=shape == "frozen", eq=shape == "frozen")
    return cls, lambda: cls(one=first(), other_one=second())


def parts_of(value):
    if isinstance(value, dict):
        return [*value, *value.values()]
    if is_dataclass(value):
        return [getattr(value, it.name) for it in fields(value)]
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.astuple(value)
    return value if isinstance(value, (list, tuple, set, frozenset)) else None


def described(whole):
    """Each class and value, and in how many places each object is."""
    places = {}

    def count(value):
        places[id(value)] = places.get(id(value), 0) + (type(value) not in (tuple, frozenset))
        for part in parts_of(value) or ():
            count(part)

    def text(value):
        if (parts := parts_of(value)) is None:
            return repr(value)
        arrange = sorted if isinstance(value, (set, frozenset)) else list
        return f"{type(value).__name__}*{places[id(value)]}({', '.join(arrange(map(text, parts)))})"

    count(whole)
    return text(whole)


def machine(seed):
    def apply(state, command):
        return None

    Faults.dice = random.Random(str(seed)) if seed < 0 else None
    annotation, make = any_type(random.Random(seed), 4)
    apply.__annotations__ = {"state": list[annotation], "command": int, "return": None}
    made = Machine([], apply)
    made.enter("", "first-start")
    made.deliver(b'{"client": "a reader", "number": 1, "oldest": 1}')
    return made, make


if sys.argv[1] == "read":
    for line in sys.stdin:
        seed, snapshot, wanted, fingerprint = json.loads(line)
        joiner, _ = machine(seed)
        joiner.restore(snapshot.encode())
        assert described(joiner.state) == wanted, (seed, described(joiner.state), wanted)
        assert joiner._fingerprint() == fingerprint, seed
else:
    lines = []
    for seed in range(-int(sys.argv[1]), int(sys.argv[1])):
        donor, make = machine(seed)
        Faults.is_making = True
        donor.state += [make() for _ in range(3)]
        Faults.is_making = False
        try:
            lines.append(json.dumps([seed, donor.snapshot().decode(), described(donor.state), donor._fingerprint()]))
        except Exception as error:
            raise AssertionError(f"seed {seed} gives no snapshot") from error
    reader = [sys.executable, __file__, "read"]
    subprocess.run(reader, input="\n".join(lines), text=True, env=os.environ | {"PYTHONHASHSEED": "2"}, check=True)
    print(f"{len(lines)} states came back exactly")
