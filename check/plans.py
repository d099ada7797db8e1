"""The fleets that are run, and their load."""

from dataclasses import dataclass, replace

MISFORCED = "misforced"  # the group that is given two primaries


@dataclass(frozen=True)
class Group:
    name: str
    roster: tuple[str, ...]
    safe: bool = False
    evict_after_ms: int | None = None
    prefix: str | None = None  # of a cache group's keys, if not its name
    carry_on: bool = False  # whether a cache group serves on after a loss
    answer_at: str = "committed"  # a cache group's file always spells it out
    durable: bool = False
    total: bool = False  # whether it has total order, which is safe too


@dataclass(frozen=True)
class Plan:
    name: str
    cache: bool
    groups: tuple[Group, ...]
    rate: float  # sends a second by each member, or requests a second to each cache server
    budget_mib: int = 8  # small, so that a flood reaches it
    padding: int = 0  # bytes added to the average message, on narrow links, so that the beat is short
    bouts: tuple[str, ...] = ()  # if any are named, only these are played
    without: tuple[str, ...] = ()  # bouts that are not played
    spares: tuple[str, ...] = ()  # servers that start on no roster
    listeners: bool = False  # whether a cache also has subscribers, tracking clients and long holds
    ram_disks: bool = False  # whether the disks are in memory, even if no bout fills them
    zoned: bool = False  # whether its servers are in three zones, and their disks can be slowed
    managed: bool = False  # whether it is adopted, and its keys move between its groups all the time
    batch: int = 1  # the fleets of one batch run side by side

    @property
    def operated(self) -> bool:
        """Whether its files are edited while it runs."""
        return bool(self.spares)

    @property
    def spares_nobody(self) -> bool:
        """Whether its bouts stop whole rosters, so that no process can live long."""
        return self.bouts in (_STOPS, _CUTS, _STALLS, _PASSING) or self.zoned

    @property
    def servers(self) -> list[str]:
        return sorted({server for group in self.groups for server in group.roster}.union(self.spares))

    def groups_of(self, server: str) -> list[Group]:
        return [group for group in self.groups if server in group.roster]


def zone(server: str) -> str:
    return f"zone-{int(server[1:]) % 3}"


def _group(name: str, first: int, size: int) -> Group:
    roster = tuple(f"s{n:02}" for n in range(first, first + size))
    return Group(name, roster, safe=name.endswith(("-safe", "-total")), total=name.endswith("-total"))


def _stable(groups: tuple[Group, ...], *names: str) -> tuple[Group, ...]:
    return tuple(replace(group, answer_at="stable") if group.name in names else group for group in groups)


def _logged(groups: tuple[Group, ...]) -> tuple[Group, ...]:
    return tuple(replace(group, durable=True) for group in groups)


def _durable(plan: Plan) -> Plan:
    return replace(plan, name=f"{plan.name}-durable", groups=_logged(plan.groups))


_SMALL = (_group("five", 1, 5), _group("three-safe", 1, 3))
_MORE = (_group("five-safe", 3, 5), _group("three", 5, 3), _group("two", 6, 2))
_TWELVE = (_group("twelve", 1, 12), _group("twelve-safe", 1, 12))
_CACHE = _stable((_group("five", 1, 5), _group("three", 4, 3), _group("three-safe", 1, 3)), "three")
_ELEVEN = _stable((_group("eleven", 1, 11), _group("eleven-safe", 2, 11)), "eleven")
_JOINED = _stable((_group("five", 1, 5), _group("five-stable", 5, 5)), "five-stable")
_EDITED = (_group("moving-changing", 1, 3), _group(MISFORCED, 4, 3), _group("moving-safe", 2, 5))
_SIZES = (_group("three", 1, 3), _group("five-safe", 3, 5), _group("eleven-safe", 1, 11))
# These wait for a straggler, so whatever is done meanwhile is done without it.
_PATIENT = tuple(replace(group, evict_after_ms=10_000) for group in _SIZES)
_STRAGGLERS = ("straggle", "straggle", "straggle", "dead_path")
_HARMLESS = ("first_hiccup", "dead_path", "join_past_dead_path", "slow_link", "lose_half")
_STOPS = (
    "stop_all",
    "stop_majority",
    "stop_twice",
    "stop_on_full_disks",
    "crash_then_stop",
    "stop_then_crash",
)
_STOPS += ("saved_file_deleted", "saved_file_damaged", "saved_file_old", "saved_files_lost")
_STOPS += ("crash_after_resuming", "stop_beside_a_silent_server", "stop_and_lose_a_server", "storm_of_stops")
_STOPPED = (_group("three", 1, 3), _group("three-safe", 1, 3), _group("five", 4, 5))
_STOPPING = (
    Plan("stops", False, _STOPPED, 40, bouts=_STOPS),
    Plan("cache-stops", True, _stable(_STOPPED, "three"), 60, bouts=_STOPS),
)
_CUTS = ("cut_all", "cut_all", "cut_majority", "storm_of_cuts", "cut_and_empty_a_disk", "cut_and_damage_a_log")
_CUTS += ("cut_and_restore_a_disk", "cut_beside_a_silent_server", "cut_and_lose_a_server")
_CUTS += ("stop_twice", "pause", "split")
_LOGGED = _logged(_STOPPED)
_DURABLE = (
    Plan("durable", False, _LOGGED, 40, bouts=_CUTS),
    Plan("cache-durable", True, _stable(_LOGGED, "three"), 60, bouts=_CUTS),
)
_ORDERED = (_group("five-total", 1, 5), _group("three-total", 1, 3))
_ORDERED_LOGS = _logged((_ORDERED[1], _group("five-total", 4, 5)))
_HEARD = _logged(_stable((_group("three-stable", 1, 3), _group("three", 3, 3)), "three-stable"))
_STALLED = tuple(replace(group, evict_after_ms=12_000) for group in _HEARD)
_STALLS = ("owner_wakes", "owner_is_evicted", "owner_dies", "stall_beside_a_new_group")
_STALLS += ("stall_beside_an_idle_server",)
_PASSING = ("group_comes_and_goes", "group_comes_and_goes", "kill", "stop", "pause", "isolate", "blackout")
_LISTENING = (
    Plan("cache-stalls", True, _STALLED, 20, bouts=_STALLS, listeners=True),
    Plan("cache-groups", True, _HEARD, 20, bouts=_PASSING, listeners=True),
)
_ZONED = ("lose_zone", "lossy_member", "lossy_zone", "slow_disks", "cut_beside_slow_disks", "cut_all", "cut_majority")
_ZONED += ("kill", "stop", "vanish", "pause", "isolate", "one_way", "partial", "split")
_TRADERS = _logged((_group("three", 1, 3), _group("five", 4, 5)))
_MANAGED = Plan("cache-managed", True, _TRADERS, 100, bouts=(*_ZONED, "only_moves"), zoned=True, managed=True)
_DEPLOYED = (
    Plan("zones", False, _logged((_group("twelve", 1, 12),)), 20, bouts=_ZONED, zoned=True),
    _MANAGED,  # at "committed", where a member can lack a write that has been answered
    replace(_MANAGED, name="cache-managed-heard", groups=_stable(_TRADERS, "three", "five"), rate=20, listeners=True),
)

_FULL = (
    Plan("small", False, _SMALL + _MORE, 80),
    Plan("large", False, _TWELVE, 20),
    Plan("larger", False, (_group("twenty-four", 1, 24),), 5),
    Plan("cache-small", True, _CACHE, 200),
    Plan("cache-large", True, _ELEVEN, 80),
    Plan("tight", False, _SMALL, 20, budget_mib=1),
    # Each has one large group, with a short last row.
    Plan("heavy", False, (_group("eleven", 1, 11), _group("two", 1, 2)), 8, padding=60_000),
    Plan("heavy-safe", False, (_group("eleven-safe", 1, 11),), 8, padding=60_000),
    Plan("heavy-larger", False, (_group("fourteen", 1, 14),), 6, padding=70_000),
    Plan("heavy-larger-safe", False, (_group("fourteen-safe", 1, 14),), 6, padding=70_000),
    Plan("operated", False, _EDITED, 30, spares=("s07", "s08")),
    Plan("cache-operated", True, _stable(_EDITED, "moving-safe", MISFORCED), 120, spares=("s07", "s08")),
    Plan("patient", False, _PATIENT, 8, bouts=_STRAGGLERS),
    # The other fleets see so many stalls that their servers are seldom at their least patient.
    Plan("quiet", False, (_group("five", 1, 5), _group("three-safe", 1, 3)), 40, bouts=_HARMLESS),
    Plan("ordered", False, (*_ORDERED, _group("eleven-total", 1, 11)), 20),
    Plan("ordered-durable", False, _ORDERED_LOGS, 40, bouts=_CUTS),
    *_STOPPING,
    *_DURABLE,
    Plan("cache-joins", True, _JOINED, 10, bouts=("join_beside_a_pause",) * 16),
)
_OVER_ROWS = ("kill", "pause", "partial", "crash_in_flush", "slow_link")
_REORDERING = ("kill", "pause", "split", "partial", "crash_in_flush", "lose_half")
_DELAYS = ("slow_link", "overload")  # these take long, so the short form gives them fleets of their own
_LATER = ("dead_path", "join_past_dead_path", "hiccup", "lose_half")  # and these a batch of their own
_FEW_EDITED = (_group("moving-changing", 1, 3), _group(MISFORCED, 3, 3))
# So do the operator's bouts, of which these are about half.
_EDITS = ("add_server", "remove_server", "replace_one", "replace_all", "shrink_to_one", "undo_edit")
_EDITS += ("change_delivery", "change_timeout", "replace_dead", "absent_newcomer", "edit_and_fault")
_EDITS += ("edit_and_disaster", "stale_file", "broken_file")
_RECOVERIES = ("routine_init", "illegible_note", "force_with_newcomers", "power_loss_after_reload")
_RECOVERIES += ("file_names_the_dead", "note_names_the_dead", "retired_state", "lasting_wait")
_CACHE_RECOVERIES = (*_RECOVERIES, "old_on_loss", "force_cache_group")
_UNOPERATED = (
    Plan("small", False, _SMALL, 20, without=_DELAYS + _LATER),
    Plan("large", False, (_group("eleven", 1, 11),), 3, without=_DELAYS + _LATER),
    replace(_FULL[3], rate=40, without=_DELAYS),
    Plan("grid", False, (_group("eleven-safe", 1, 11),), 4, padding=30_000, bouts=_OVER_ROWS),
    Plan("delays", False, (_group("three", 1, 3),), 20, bouts=_DELAYS),
    Plan("cache-delays", True, (_group("three", 1, 3),), 40, bouts=_DELAYS),
)
_SIDECARS = Plan("operated", False, _FEW_EDITED, 10, spares=("s06",), without=_RECOVERIES)
_CACHES = Plan("cache-operated", True, _FEW_EDITED, 20, spares=("s06",), without=_CACHE_RECOVERIES)
# Keys are taken over from a stalled owner only at committed, so the group that meets `stall` answers there.
_STABLE_MISFORCED, _STABLE_MOVING = _stable(_FEW_EDITED, MISFORCED), _stable(_FEW_EDITED, "moving-changing")
_MISTAKES = ("repeat_init", "mistaken_init", "mistaken_force", "add_cache_group", "force_cache_group")
_MISTAKES += ("differing_files", "omit_group")
# These expect a crashed roster to wait or halt, or a member with a full disk to serve. A durable one does neither.
_ONLY_IN_MEMORY = ("file_names_the_dead", "note_names_the_dead", "retired_state", "old_on_loss")
_ONLY_IN_MEMORY += ("full_disks", "power_loss_after_reload")
_DURABLE_TWINS = tuple(
    replace(_durable(plan), without=_ONLY_IN_MEMORY)
    for plan in _FULL
    if plan.name in ("cache-small", "cache-large", "cache-operated", "cache-joins")
)
# The short form has to fit on two cores, so its operated fleets wait for the others to finish.
_SHORT = (
    *(replace(plan, name="heavy") if plan.padding else plan for plan in _UNOPERATED),
    replace(_SIDECARS, batch=2, name="edits", bouts=_EDITS),
    replace(_CACHES, batch=2, name="cache-edits", bouts=(*_EDITS, "add_cache_group")),
    replace(_SIDECARS, batch=2, without=(*_EDITS, *_RECOVERIES)),
    replace(
        _CACHES, batch=2, groups=_STABLE_MISFORCED, without=(*_EDITS, "add_cache_group", *_CACHE_RECOVERIES)
    ),
    replace(_SIDECARS, batch=2, name="recovery", bouts=_RECOVERIES, without=()),
    replace(
        _CACHES, batch=2, name="cache-recovery", groups=_STABLE_MOVING, bouts=_CACHE_RECOVERIES, without=()
    ),
    Plan("patient", False, _PATIENT, 3, bouts=_STRAGGLERS, batch=3),
    Plan("quiet", False, _SMALL, 20, bouts=_HARMLESS, batch=3),
    Plan("quiet-large", False, (_group("eleven", 1, 11),), 5, bouts=_HARMLESS, batch=3),
    replace(_FULL[-1], batch=4),
    *(replace(plan, batch=5) for plan in _STOPPING),
    *(replace(plan, batch=6) for plan in _DURABLE),
    Plan("ordered", False, _ORDERED, 40, bouts=_REORDERING, batch=7),
    Plan("ordered-durable", False, _ORDERED_LOGS, 40, bouts=_CUTS, batch=7),
)
_DURABLE_CACHES = (
    *(replace(plan, batch=8) for plan in _LISTENING),
    _durable(replace(_UNOPERATED[-1], batch=9)),
    _durable(replace(_CACHES, batch=9, name="cache-edits", bouts=_EDITS, without=())),
    _durable(replace(_CACHES, batch=9, groups=_STABLE_MISFORCED, bouts=_MISTAKES, without=())),
)
# Other tests share the short form's disk, and their syncs would be faults that no judge knows of.
_SHORT += tuple(replace(plan, ram_disks=True) for plan in _DURABLE_CACHES)
# The short form as it was when seed 1215173969 failed. Keep its fleets and decks, or that seed means nothing.
_CROWDED = (*_UNOPERATED, _SIDECARS, _CACHES)
# Each takes about five cores, and should have eight. A heavy fleet that is short of CPU is seconds behind with
# no fault at all, and the judges of paths can then say nothing about it.
_FULL_BATCHES = (
    ("heavy-larger", "tight", "cache-stops"),
    ("heavy-larger-safe", "quiet", "cache-durable"),
    ("heavy", "operated", "ordered-durable"),
    ("heavy-safe", "cache-operated", "stops"),
    ("larger", "cache-large", "patient"),
    ("small", "cache-small", "durable"),
    ("large", "ordered", "cache-joins"),
    ("cache-small-durable", "cache-operated-durable", "cache-stalls"),
    ("cache-large-durable", "cache-joins-durable", "cache-groups"),
    ("zones", "cache-managed", "cache-managed-heard"),
)
_BATCH_OF = {name: number for number, names in enumerate(_FULL_BATCHES, 1) for name in names}
FORMS = {
    "short": _SHORT,
    "crowded": _CROWDED,
    "full": tuple(
        replace(plan, batch=_BATCH_OF[plan.name]) for plan in _FULL + _DURABLE_TWINS + _LISTENING + _DEPLOYED
    ),
}


def find(form: str, name: str) -> Plan:
    return next(plan for plan in FORMS[form] if plan.name == name)
