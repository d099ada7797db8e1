#!/usr/bin/env -S PYTHONPATH=tests python3 -B
import os
from rig import Cache, main, now, sleep


def test():
    groups = [f"g{i}" for i in range(int(os.environ.get("G", 90)))]
    f = Cache("abc", {g: ("abc", f'app.prefix = "{g}:"') for g in groups}).up()
    sleep(3)
    def ev():
        return sum(len(f.log(n, "was dropped from the view")) for n in "abc")
    before = ev()
    infos = f.infos("a")
    targets = [g for g in groups if infos[g]["owns"] != "1"]
    own = next(g for g in groups if infos[g]["owns"] == "1")
    script = "while true do redis.call('GET', KEYS[1]) end"
    sha = f.ask("a", "SCRIPT", "LOAD", script)
    cs = [f.client("a") for _ in range(8)]
    for c in cs:
        c.send_all([("EVALSHA_RO", sha, 1, f"{g}:x") for g in targets])
    waits, end, b = [], now() + 10, f.client("a")
    while (t := now()) < end:
        b("SET", f"{own}:y", 1)
        waits.append(now() - t)
    return ev() > before or max(
        waits
    ) > 1, f"{len(targets)} groups, {ev() - before} evictions, {len(waits)} sales, slowest {sorted(waits)[-3:]}"


main(test)
