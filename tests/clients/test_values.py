"""A Python state is refused, or comes out of a snapshot as it went in."""

import math
import unittest
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Sequence, Set
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from decimal import Decimal
from enum import IntEnum, StrEnum
from functools import cached_property
from typing import Annotated, Any, NamedTuple
from zoneinfo import ZoneInfo

import msgspec
from viewsync.machine import MOST_SESSIONS, Machine, encode

COMPARE = b'{"client": "note", "number": 0, "oldest": 0, "compare": 1}'


@dataclass
class Seat:
    buyer: str = ""
    price: float = 0


@dataclass
class Box(Seat):
    size: int = 4


class Hall(msgspec.Struct, frozen=True):
    best_first: list[Seat]
    by_name: dict[str, Seat | None]
    best: Seat | None = None


class Status(StrEnum):
    SOLD = "sold"


class Tier(IntEnum):
    STALLS = 1


class Hold(NamedTuple):
    buyer: str


class Sale(msgspec.Struct, rename="camel"):
    seat_status: str


class SummerTime(tzinfo):
    def utcoffset(self, moment):
        return moment and timedelta(hours=3 < moment.month < 11)


def machine(state_type, initial, command_type=int):
    def apply(state, command):
        return None

    apply.__annotations__ = {"state": state_type, "command": command_type, "return": None}
    made = Machine(initial, apply)
    made.enter("", "first-start")
    made.deliver(b'{"client": "a reader", "number": 1, "oldest": 1}')
    return made


def copy(annotation, value):
    donor, joiner = machine(list[annotation], []), machine(list[annotation], [])
    donor.state.append(value)
    joiner.restore(donor.snapshot())
    return joiner.state[0]


def deliver(to, command, client=b"a"):
    return to.deliver(b'{"client": "%s", "number": 1, "oldest": 1, "readable": true, "command": %s}' % (client, command))[1]


class Values(unittest.TestCase):
    def test_types_that_a_snapshot_would_change_are_refused_at_the_start(self):
        @dataclass
        class Row:
            free: list[int] = field(init=False)

            def __post_init__(self):
                self.free = [1, 2]

        self.assertRaisesRegex(TypeError, "tuple keys", machine, dict[tuple[str, int], str], {})
        self.assertRaisesRegex(TypeError, "Row.__post_init__", machine, dict[str, list[Row | None]], {})

    def test_a_post_init_that_only_checks_is_allowed(self):
        @dataclass
        class Price:
            cents: int

            def __post_init__(self):
                assert self.cents >= 0

        self.assertEqual(copy(Price, Price(5)), Price(5))

    def test_a_records_own_check_refuses_nothing_that_apply_has_made(self):
        def check(stock):
            assert 0 < stock.left < 9, "sold out"

        made = {"__annotations__": {"left": int}, "__post_init__": check}
        for cls in dataclass(type("Stock", (), dict(made))), type(msgspec.Struct)("Stock", (msgspec.Struct,), dict(made)):
            for left in 0, math.inf, 0.5, None:
                with self.subTest((cls.__base__, left)):
                    (stock := cls(1)).left = left
                    self.assertEqual(copy(cls, stock), stock)
        self.assertEqual(copy(Annotated[int, msgspec.Meta(gt=0)], 0), 0)

    def test_none_stays_where_a_record_or_a_container_is_annotated(self):
        value = None, None, None, None, [Seat(), None]
        self.assertEqual(copy(tuple[Seat, Hold, list[str], dict[str, int], list[Seat]], value), value)

    def test_a_shared_object_stays_one_object(self):
        seat = Seat()
        hall = copy(Hall, Hall([Seat(), seat], {"gone": None, "A1": seat}, seat))
        self.assertTrue(hall.best is hall.best_first[1] is hall.by_name["A1"] is not hall.best_first[0])
        first, second = copy(list[tuple[str, list[int]]], [("ann", [1])] * 2)
        self.assertIs(first[1], second[1])

    def test_records_in_a_set_keep_what_json_loses_beside_their_defaults(self):
        class Fare(msgspec.Struct, frozen=True):
            price: float = 0
            code: str | msgspec.UnsetType = msgspec.UNSET

        london = datetime(2027, 3, 1, tzinfo=ZoneInfo("Europe/London"))
        fares = {(Fare(), london), (Fare(0.5), datetime(2027, 3, 2, tzinfo=UTC))}
        self.assertCountEqual(map(repr, copy(set[tuple[Fare, datetime]], fares)), map(repr, fares))

    def test_a_sets_members_are_taken_as_they_were_at_the_snapshot(self):
        @dataclass(eq=False)
        class Show:
            left: float

        donor, joiner = (machine(tuple[set[Show], list[Show]], (set(), [])) for _ in range(2))
        shows = [Show(0.0), Show(0.0), Show(math.inf)]
        donor.state = {*shows, Show(0.0)}, shows
        checked = donor.capture()
        shows[0].left += 1
        joiner.restore(checked())
        self.assertEqual([it.left for it in joiner.state[1]], [0, 0, math.inf])
        self.assertEqual([it.left for it in joiner.state[0].difference(joiner.state[1])], [0])

    def test_a_later_program_gets_no_stand_in_for_what_it_cannot_read(self):
        donor = machine(tuple[int, str], (0, ""))
        donor.state = 2.5, "ann"
        self.assertRaises(msgspec.ValidationError, machine(tuple[int, int], (0, 0)).restore, donor.snapshot())
        (mended := machine(tuple[float, str], (0, ""))).restore(donor.snapshot())
        self.assertEqual(mended.state, donor.state)

    def test_equal_states_have_one_fingerprint(self):
        def after_a_failure(state, *error):
            def apply(rows: dict[int, set[frozenset[int]]], command: int) -> None:
                rows.update(state)
                raise OSError(*error or (28, "No space left on device"))

            deliver(failing := Machine({}, apply), b"1")
            failing.deliver(COMPARE)
            return failing.ledger.failure(1)

        first = after_a_failure({1: {frozenset([0, 8])}, 2: set()})
        self.assertEqual(first, after_a_failure({2: set(), 1: {frozenset([8, 0])}}))
        self.assertNotEqual(first, after_a_failure({1: {frozenset([0, 9])}, 2: set()}))
        self.assertNotEqual(after_a_failure({}, "too late"), after_a_failure({2: set()}, "too late"))

    def test_copies_that_answered_differently_are_not_alike_although_their_states_have_met(self):
        def after_a_failure(left):
            def apply(seats: list[str], command: int) -> list[str]:
                if command == 1:
                    seats += left
                    raise MemoryError
                return [seats.pop() for _ in list(seats)]

            deliver(failing := Machine([], apply), b"1")
            deliver(failing, b"2", b"b")
            failing.deliver(COMPARE)
            return failing.ledger.failure(1)

        self.assertEqual(after_a_failure(["A1"]), after_a_failure(["A1"]))
        self.assertNotEqual(after_a_failure(["A1"]), after_a_failure([]))

    def test_nan_and_infinity_come_back(self):
        seats = {"A1": Seat(price=math.inf), "A2": Seat(price=math.nan), "A3": Seat(price=1.5)}
        self.assertEqual(repr(copy(dict[str, Seat], seats)), repr(seats))
        self.assertEqual(copy(list[float | None], [None, -math.inf, 1]), [None, -math.inf, 1])

    def test_a_value_keeps_its_class_and_its_zone(self):
        london = ZoneInfo("Europe/London")
        repeated, skipped = datetime(2027, 10, 31, 1, 30, tzinfo=london), datetime(2027, 3, 28, 1, 30, tzinfo=london)
        for annotation, value in [
            (dict[str, str], {"A1": Status.SOLD, Status.SOLD: "sold"}),
            (set[str], {Status.SOLD}),
            (set[tuple[float, frozenset[str]]], {(0, frozenset({Status.SOLD}))}),
            (tuple[int, int | None, str, datetime, Status, list[float]], (2.5, True, None, None, "held", [None, math.inf])),
            (dict[float, int], {0: 1, 0.5: 2}),
            (list[Sequence[int]], [(1, 2), [3], ()]),
            (list[Set[int]], [frozenset({1}), {2}]),
            (Any, (1, 2)),
            (list[dict[str, int]], [Counter("aab"), OrderedDict(b=1, a=Tier.STALLS)]),
            (datetime, datetime.min.replace(tzinfo=london)),
            (Sale, Sale(Status.SOLD)),
            (tuple[int, float, float, Hold], (Tier.STALLS, 2**60 + 1, -0.0, Hold(Status.SOLD))),
            (Any, {1: b"ann", 2: Decimal("1.10")}),
            (tuple[float | None], (math.inf,)),
            (list[datetime], [repeated, repeated.replace(fold=1), skipped]),
            (dict[datetime, datetime], {repeated: datetime(2027, 1, 1, tzinfo=timezone(timedelta(hours=1), "CET"))}),
        ]:
            with self.subTest(value):
                self.assertEqual(repr(copy(annotation, value)), repr(value))

    def test_what_is_frozen_or_in_tuples_stays_one_object(self):
        self.assertIs(*copy(list[Hold], [Hold("ann")] * 2))
        shared = []
        self.assertIs(*dict(copy(list[tuple[int, list[int]]], [(1, shared), (2, shared)])).values())

    def test_a_cached_property_comes_back_as_it_was_even_if_stale(self):
        @dataclass
        class Row:
            seats: list[str]
            size = cached_property(lambda self: len(self.seats))
            index = cached_property(lambda self: set(self.seats))

        rows = [Row(["A1"]), Row([]), Row([])]
        self.assertEqual((rows[0].index, rows[1].size), ({"A1"}, 0))
        rows[1].seats.append("B1")
        wanted = [{"seats": ["A1"], "index": {"A1"}}, {"seats": ["B1"], "size": 0}, {"seats": []}]
        self.assertEqual([list(map(vars, it)) for it in (copy(list[Row], rows), rows)], [wanted] * 2)

    def test_the_initial_state_shares_nothing(self):
        self.assertIsNot(*machine(list[list[str]], [[""]] * 2).state)

    def test_a_slice_that_go_shared_is_never_changed_in_place(self):
        first, second = machine(list[list[int]], []), machine(list[list[int]], [])
        link = b'{"links": [1], "slice": true}'
        first.restore(b'{"ledger": {"format": 1, "sessions": {}}, "state": [[7], [7]], "patch": {"parts": {"0": %s, "1": %s}}}' % (link, link))
        second.restore(first.snapshot())
        self.assertRaisesRegex(Exception, "several places", second.state[0].append, 8)
        self.assertEqual(second.state, [[7], [7]])

    def test_a_value_that_would_come_back_changed_gives_no_snapshot(self):
        marked = Seat()
        marked.is_held = True
        for annotation, value in [
            (Seat, Box()),
            (Seat, marked),
            (Any, {1, 2}),
            (dict[str, int], defaultdict(int)),
            (datetime, datetime(2027, 1, 1, tzinfo=SummerTime())),
        ]:
            with self.subTest(value):
                self.assertRaisesRegex(ValueError, "JSON would", copy, annotation, value)

    def test_what_go_left_unset_is_empty(self):
        everything = tuple[list[str], dict[str, set[int]], bytes, list[str] | None, float, int]
        written = b'[null, {"a": null}, null, null, 0.1, 18446744073709551615]'
        joiner = machine(list[everything], [], everything)
        self.assertEqual(deliver(joiner, written).error, "")
        joiner.restore(b'{"ledger": {"format": 1, "sessions": {}}, "state": [%s]}' % written)
        self.assertEqual(joiner.state, [([], {"a": set()}, b"", None, 0.1, 2**64 - 1)])

    def test_a_command_that_only_go_can_parse_is_not_passed_over(self):
        for command in rb'{"note":"\ud83c","readable":true}', b"[" * 100_000 + b"]" * 100_000:
            member = machine(list[int], [], msgspec.Raw)
            member.deliver(b'{"client":"a","number":1,"oldest":1,"command":%s,"readable":true,"repair":"2-a"}' % command)
            self.assertIn("cannot read a command", member.ledger.differs)
            self.assertEqual(list(member.ledger.doubts), [1])

    def test_a_command_that_a_members_stack_might_not_hold_is_refused(self):
        encode("command", msgspec.Raw(b"[" * 500 + rb'"[\"["' + b"]" * 500))
        encode("command", [[]] * 1000)
        self.assertRaisesRegex(ValueError, "500 deep", encode, "command", msgspec.Raw(b"[" * 501 + b"]" * 501))

    def test_a_time_is_never_rounded(self):
        self.assertIn("microseconds", deliver(machine(list[int], [], datetime), b'"2027-01-01T00:00:00.1234567Z"').error)
        self.assertEqual(deliver(machine(list[int], [], str), b'"2027-01-01T00:00:00.1234567Z"').error, "")
        moment = datetime(2027, 1, 1, microsecond=123456, tzinfo=UTC)
        self.assertEqual(copy(datetime, moment), moment)

    def test_a_call_is_not_sent_again_once_its_record_could_be_displaced(self):
        group = machine(list[int], [])
        deliver(group, b"1", b"first")
        for client in range(MOST_SESSIONS):
            may_send = group.ledger.remembers("", 0, members=1)
            deliver(group, b"1", b"%d" % client)
            self.assertEqual(may_send, "first" in group.ledger.sessions)


unittest.main()
