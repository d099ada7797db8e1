#!/usr/bin/env -S PYTHONPATH=tests python3 -B
"""Rolls a loaded fleet from 0.3.0 to format 8, adds a user, plays faults, and restores backups of each stage.

Each writer has its own keys and an exact model of them. Scans change server at every page. CASE is the seed.
"""

import collections
import contextlib
import os
import random
import signal
from collections.abc import Callable
from typing import Any

from rig import CASE, Cache, Client, Err, main, need, now, sleep, spawn, wait_for

APP = f'app.answer_at = "{os.environ.get("AT", "stable")}"\n'
GROUPS = {"g1": ("abc", APP), "g2": ("bcd", APP), "a-tail": ("abc", APP + 'app.prefix = "z:"')}
USER = '[users.shop]\ntoken_file = "shop.token"\nallow = ["read", "write", "script"]\nkeys = ["seat:*", "z:seat:*"]\n'
FIXED = [f"{kind}:{it}" for kind in ("seat", "card", "z:seat", "z:card") for it in range(150)]
READS = {"s": ("GET",), "h": ("HGETALL",), "z": ("ZRANGE", 0, -1, "WITHSCORES"), "l": ("LRANGE", 0, -1), "n": ("GET",)}


class FaultError(Exception):
    pass


def test() -> tuple[bool, str]:
    os.environ["RUST_LOG"] = "info,viewsync_cache::compaction=debug"
    fleet, dice = Cache("abcd", GROUPS, secure=True, apart=True), random.Random(CASE)
    wrong: list[str] = []
    seen: collections.Counter[str] = collections.Counter()
    stage = ["old"]

    def ask(client: Client, *words: object) -> Any:
        if isinstance(reply := client(*words), Err):
            seen[f"{stage[0]} {reply[:50]}"] += 1
            raise FaultError(reply)
        return reply

    def check(is_right: object, what: str) -> None:
        seen["checks"] += 1
        if not is_right:
            wrong.append(f"{stage[0]}: {what[:200]}")

    def loop(step: Callable[[Callable[[], Client], random.Random], None], user: str = "") -> None:
        chance, pool = random.Random(dice.random()), {}

        def any_client() -> Client:
            if (name := chance.choice("abcd")) not in pool:
                client = fleet._connect(name, 2.5)
                ask(client, "AUTH", *([user, "shop-0123456789abcdef"] if user else [fleet.token]))
                pool[name] = client
            return pool[name]

        while stage[0] != "end":
            try:
                step(any_client, chance)
            except (FaultError, OSError):
                seen["faults"] += 1
                pool.clear()
            sleep(0.002)

    def writer(prefix: str) -> Callable[[Callable[[], Client], random.Random], None]:
        model: dict[str, Any] = {}
        names, began = {it: f"{prefix}{it[0]}:{it}" for it in (f"{kind}{n}" for kind in READS for n in range(3))}, now()

        def compare(client: Client, slot: str) -> None:
            verb, *rest = READS[slot[0]]
            got, held = ask(client, verb, names[slot], *rest), model.get(slot, {})
            if slot[0] == "h":
                got = dict(zip(got[::2], got[1::2], strict=True))
            elif slot[0] == "z" and held:
                held = [word for it in sorted(held, key=lambda it: (held[it], it)) for word in (it, str(held[it]))]
            check((got or None) == (held or None), f"{names[slot]} differs")

        def step(client: Callable[[], Client], chance: random.Random) -> None:
            slot = chance.choice(list(names))
            key, size = names[slot], (700, 3000, 12000, 1500)[int((now() - began) / 4) % 4]
            new = [f"{chance.random()}".ljust(size, "x") for _ in range(40)]
            if chance.random() < 0.25:
                return compare(client(), slot)
            try:
                if slot[0] == "s":
                    old = model.get(slot, "")
                    is_long = len(old) > 200_000
                    ask(client(), "SET" if is_long else "APPEND", key, new[0])
                    model[slot] = new[0] if is_long else old + new[0]
                elif slot[0] == "n":
                    model[slot] = str(int(model.get(slot, 0)) + 1)
                    check(str(ask(client(), "INCR", key)) == model[slot], f"{key} miscounts")
                elif slot[0] == "l":
                    ask(client(), "RPUSH", key, *new)
                    ask(client(), "LTRIM", key, -50, -1)
                    model[slot] = (model.get(slot, []) + new)[-50:]
                elif len(held := model.setdefault(slot, {})) > 150:
                    gone = [it for it in held if chance.random() < 0.9]
                    check(ask(client(), "HDEL" if slot[0] == "h" else "ZREM", key, *gone) == len(gone), f"{key} lacks some")
                    model[slot] = {it: held[it] for it in held.keys() - set(gone)}
                elif slot[0] == "h":
                    held.update(added := {it[:20]: it for it in new})
                    check(ask(client(), "HSET", key, *(word for it in added.items() for word in it)) == 40, f"{key} had some")
                else:
                    held.update(scored := {it: chance.randrange(5) for it in new})
                    check(ask(client(), "ZADD", key, *(word for it in scored for word in (scored[it], it))) == 40, f"{key} had some")
            except (FaultError, OSError):
                names[slot] += "+"
                model.pop(slot, None)
                raise

        return step

    def scanner(wanted: list[str], is_all: bool) -> Callable[[Callable[[], Client], random.Random], None]:
        cursor = ["0"]
        found: list[str] = []

        def step(client: Callable[[], Client], chance: random.Random) -> None:
            cursor[0], keys = ask(client(), "SCAN", cursor[0], "COUNT", 25)
            found.extend(it for it in keys if not is_all or it in FIXED)
            if cursor[0] == "0":
                check(sorted(found) == sorted(wanted), f"a scan gives {len(found)} of {len(wanted)}")
                found.clear()
                seen["scans"] += 1
            sleep(0.01)

        return step

    def intruder(client: Callable[[], Client], chance: random.Random) -> None:
        key = chance.choice(FIXED)
        script = ("EVAL", "return redis.pcall('GET', ARGV[1])", 1, f"{'z:' * key.startswith('z:')}seat:{{{key}}}", key)
        if isinstance(reply := client()(*script), Err) and "ACL failure" not in reply:
            seen[f"user {reply[:70]}"] += 1
        else:
            check(reply == key if "seat" in key else isinstance(reply, Err), f"the script for {key} gets {reply}")
        sleep(0.01)

    def dump() -> dict[str, Any]:
        client = fleet.client("b")
        reads = {"string": READS["s"], "hash": READS["h"], "zset": READS["z"], "list": READS["l"]}
        found = {it: reads[ask(client, "TYPE", it)] for it in ask(client, "KEYS", "*")}
        return {key: ask(client, verb, key, *rest) for key, (verb, *rest) in found.items()}

    def reload(top: str) -> None:
        fleet.top = top
        fleet.write()
        fleet.insist("reload", step=0.5)

    fleet.released = "abcd"
    fleet.up()
    need(set(fleet.many("a", [("SET", it, it) for it in FIXED])) == {"OK"}, "no keys")
    threads = [spawn(lambda it=it: loop(it)) for it in (writer("w"), writer("z:w"), scanner(FIXED, True))]  # type: ignore[misc]
    sleep(2)
    need(fleet.backup("of-old").code == 0, "no backup")
    stage[0] = "roll"
    for name in dice.sample("abcd", 4):
        fleet.stop(name)
        fleet.released = fleet.released.replace(name, "")
        fleet.start(name)
        fleet.well()
        sleep(1.5)
    need(fleet.backup("of-7").code == 0, "no backup")
    fleet.save("shop.token", "shop-0123456789abcdef")
    reload("format = 8\n" + USER)
    wait_for(lambda: all(it["agreed"]["format"] == 8 for it in fleet.statuses().values()), 20, "no format 8", 0.5)
    stage[0] = "faults"
    threads += [spawn(lambda it=it: loop(it, "shop")) for it in (intruder, scanner([it for it in FIXED if "seat" in it], False))]  # type: ignore[misc]
    for fault in dice.sample(["kill", "kill", "pause", "cut", "erase", "all"], 6):
        name = dice.choice("abcd")
        sleep(2)
        if fault == "pause":
            fleet.tell(name, signal.SIGSTOP)
            sleep(4)
            fleet.tell(name, signal.SIGCONT)
        elif fault == "cut":
            fleet.net.cut(name)
            sleep(4)
            fleet.net.heal()
        elif fault == "erase":
            fleet.lose_disks(name)
        else:
            fleet.kill(names := "abcd" if fault == "all" else name)
            fleet.start(names)
        fleet.well(60)
    sleep(2)
    need(all(it.is_alive() for it in threads), "a client has died")
    stage[0] = "end"
    for it in threads:
        it.join(20)
    before = dump()
    need(fleet.backup("of-8").code == 0, "no backup")
    for backup in "of-old", "of-7", "of-8":
        fleet.lose_disks("abcd")
        wait_for(lambda: fleet.restore(backup, "--resume").code == 0, 30, "no restore", 1)  # noqa: B023
        fleet.well()
        with contextlib.suppress(FaultError):
            after = dump()
            check(after == before if backup == "of-8" else all(after.get(it) == it for it in FIXED), f"{backup} differs")
            seen["restores"] += 1
    seen["moving sweeps"] = sum(len(fleet.log(it, "has_moved=true")) for it in "abcd")
    check(not any(fleet.log(it, "panicked") for it in "abcd"), "a panic")
    return bool(wrong), f"{len(wrong)} wrong {wrong[:5]}; {dict(seen)}"


main(test, 240)
