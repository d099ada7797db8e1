#!/usr/bin/env -S PYTHONPATH=tests python3 -B
"""Clients at every server, under faults, and a check of their record. N, AT, SEED, SECONDS_OF_LOAD and FAULTS choose the run.

CASE=roll starts on the last release, rolls, and raises the format. CASE=stale checks the checker, with a client that lies.
"""

import bisect
import collections
import os
import pickle
import random
import signal
import sys
import urllib.request

from rig import CASE, ROOT, Client, Err, main, need, now, sleep, spawn

sys.path.insert(0, str(ROOT / "tests/cache-cluster"))
from clustered import Clustered

N, AT, SEED = int(os.environ.get("N", 3)), os.environ.get("AT", "stable"), int(os.environ.get("SEED", 1))
SECONDS = int(os.environ.get("SECONDS_OF_LOAD", 80))
FAULTS = os.environ.get("FAULTS_", "kill pause blink blink cut link all stop disk lose").split()
NAMES = "abcdefghijkl"[:N]
READ = "return redis.call('GET', KEYS[1])"


def work(f, name, role, me, end, log):
    rnd, client, count = random.Random(f"{SEED}{me}"), None, 0
    while now() < end:
        try:
            if client is None:
                host, port = f.address(name)
                client, near = Client((host, port + 400 * (role == "cluster")), 15), {}
                if role == "cluster":
                    client("READONLY")
                if role == "track":
                    client("HELLO", 3), client("CLIENT", "TRACKING", "ON")
            key, began, count = f"n{rnd.randrange(2)}", now(), count + 1

            def note(kind, value, at=None):
                if isinstance(value, Err):
                    log.append(("error", value.split()[0], began, now(), None, me))  # noqa: B023
                    if value.startswith("MOVED"):
                        raise ConnectionError
                    sleep(0.02)
                else:
                    log.append((kind, at or key, began, now(), value, me))  # noqa: B023

            if role == "write":
                if rnd.random() < 0.5:
                    note("incr", client("INCR", key))
                else:
                    replies = client.pipe([("INCR", key), ("GET", key)])
                    note("incr", replies[0]), note("read", replies[1])
                    if not any(isinstance(it, Err) for it in replies) and int(replies[1] or 0) < replies[0]:
                        log.append(("bad", "a read missed its own write", began, now(), replies, me))
                sleep(rnd.random() * 0.004)
            elif role == "cas":
                watched, value = client("WATCH", key), client("GET", key)
                note("read", value)
                if watched != "OK" or isinstance(value, Err):
                    client("UNWATCH")
                    continue
                writes, began = rnd.random() < 0.3, now()
                done = client.pipe([("MULTI",), ("INCR" if writes else "GET", key), ("EXEC",)])[-1]
                if isinstance(done, list):
                    note("incr" if writes else "read", done[0])
                    if int(done[0] or 0) != int(value or 0) + writes:
                        log.append(("bad", "EXEC ran after a change", began, now(), (value, done), me))
            elif role in ("read", "cluster"):
                # Now and then nobody reads for over a second, so that decisions are applied on delivery again.
                if now() % 5 < 1.3:
                    sleep(0.002)
                    continue
                command = rnd.choice([("GET", key), ("EVAL", READ, 1, key), ("SET", key, 0, "NX", "GET")] if role == "read" else [("GET", key)])
                value = client(*command)
                note("read", int(value) - 3 if CASE == "stale" and count % 1000 == 0 else value)
            elif role == "claim":
                if now() % 5 < 1.3:
                    sleep(0.002)
                    continue
                seat, buyer = f"seat{int(now() * 20)}", f"{me}.{count}"
                reply = client("SET", seat, buyer, "NX", "GET")
                note("seat", reply if reply is not None else buyer, seat)
                began = now()
                reply = client("SET", "hold", buyer, "NX", "GET", "PX", 300)
                note("won" if reply is None else "held", buyer if reply is None else reply, "hold")
                sleep(0.002)
            elif role == "track":
                if now() % 5 < 1.3 and not near:
                    sleep(0.002)
                    continue
                if key not in near:
                    value = client("GET", key)
                    note("read", value)
                    near.clear() if any(it[1] is None for it in client.pushes) else [near.pop(k, 0) for it in client.pushes for k in it[1]]
                    client.pushes.clear()
                    if not isinstance(value, Err):
                        near[key] = value
                began = now()
                for push in client.drain(0.003):
                    near.clear() if push[1] is None else [near.pop(it, 0) for it in push[1]]
                if client.closed:
                    raise ConnectionError
                if key in near:
                    note("near", near[key])
        except OSError:
            client = None
            sleep(0.05)


def check(log, final):
    bad, by = [it for it in log if it[0] == "bad"], collections.defaultdict(list)
    for it in log:
        by[it[1]].append(it)
    for key in "n0", "n1":
        ops = [(*it[:4], int(it[4] or 0), it[5]) for it in by[key]]
        done = sorted((it for it in ops if it[0] != "near"), key=lambda it: it[3])
        ends, best = [it[3] for it in done], []
        for it in done:
            best.append(it if not best or it[4] > best[-1][4] else best[-1])
        for it in ops:
            at = bisect.bisect_left(ends, it[2] - 8 * (it[0] == "near"))
            if at and it[4] < best[at - 1][4] + (it[0] == "incr"):
                bad.append(("stale", it, best[at - 1]))
        bad += [("twice", key, v) for v, n in collections.Counter(it[4] for it in ops if it[0] == "incr").items() if n > 1]
        bad += [("lost", key, best[-1])] * (final[key] < best[-1][4])
    bad += [("seat", key) for key, ops in by.items() if key.startswith("seat") and {it[4] for it in ops} != {final[key]}]
    won = sorted((it for it in by["hold"] if it[0] == "won"), key=lambda it: it[3])
    bad += [("early", a, b) for a, b in zip(won, won[1:], strict=False) if b[3] - min(a[2], b[2]) < 0.295]
    first, last = {}, {}
    for it in by["hold"]:
        first[it[4]], last[it[4]] = min(first.get(it[4], 1e18), it[3]), max(last.get(it[4], 0), it[2])
    order = sorted(first, key=first.get)
    bad += [("came back", a, b) for a, b in zip(order, order[1:], strict=False) if last[a] > first[b] and last[b] > first[a]]
    bad += [("late", it, last[it] - first[it]) for it in order if last[it] - first[it] > 0.45]
    return bad


def test():
    f = Clustered(NAMES, {"seats": (NAMES, f'app.answer_at = "{AT}"')}, apart=True)
    rnd, is_rolling = random.Random(SEED), CASE == "roll"
    if is_rolling:
        f.released, f.top = NAMES, "format = 7"
        f.write(text=super(Clustered, f).text())
    f.fault(NAMES, sync_ms=0)
    f.up()
    f.many("a", [("SET", "n0", 0), ("SET", "n1", 0)])
    end, children = now() + SECONDS, []
    for name in NAMES:
        if not (child := os.fork()):
            log = []
            roles = ["write", "read", "cas", "claim", "track", "cluster"][: 5 if is_rolling else 6]
            roles = [it for it in roles if it != "cas" or name == "a" or SEED % 2]
            for thread in [spawn(work, f, name, role, f"{name}-{role}", end, log) for role in roles]:
                thread.join()
            with open(f"{name}.record", "wb") as file:
                pickle.dump(log, file)
            os._exit(0)
        children.append(child)
    if is_rolling:
        for name in NAMES:
            sleep(2), f.stop(name)
            f.released = f.released.replace(name, "")
            f.start(name), f.ready(name)
        f.top = "format = 8"
        f.write(text=super(Clustered, f).text())
        print("reload:", f.tool("reload").code)
    story = []
    while now() < end - 5:
        sleep(rnd.uniform(0.3, 2.5))
        owner = next((it for it in NAMES if f.get(it, "/owner/seats") == 200), "a")
        fault, one = rnd.choice(FAULTS), rnd.choice([owner, rnd.choice(NAMES)])
        some = {one, *rnd.sample(NAMES, (N - 1) // 2 - 1)}
        story.append(f"{fault}:{one}@{now():.1f}")
        if fault in ("kill", "stop", "all"):
            some = NAMES if fault == "all" else some
            f.stop(some) if fault == "stop" else f.kill(some)
            sleep(rnd.random()), f.start(some)
        elif fault in ("pause", "blink"):
            for _ in range(1 if fault == "pause" else 8):
                f.tell(one, signal.SIGSTOP), sleep(rnd.uniform(0.02, 4 if fault == "pause" else 0.15)), f.tell(one, signal.SIGCONT)
                sleep(0.1)
                one = next((it for it in NAMES if f.get(it, "/owner/seats") == 200), "a")
        elif fault in ("cut", "link"):
            f.net.cut(some, [it for it in NAMES if it not in some][: 1 if fault == "link" else N])
            sleep(rnd.uniform(0.05, 4)), f.net.heal()
        elif fault == "disk":
            f.fault(some, sync_ms=300), sleep(1.5)
            if rnd.random() < 0.5:
                f.kill(), f.fault(some, sync_ms=0), f.start(NAMES)
            f.fault(some, sync_ms=0)
        elif fault == "lose":
            f.net.lose(one, 10), sleep(2), f.net.lose("", 0)
    log = []
    for name, child in zip(NAMES, children, strict=False):
        os.waitpid(child, 0)
        with open(f"{name}.record", "rb") as file:
            log += pickle.load(file)
    need(f.serves("a", 30), f"no service at the end: {f.summary()} {story}")
    keys = ["n0", "n1", *{it[1] for it in log if it[0] == "seat"}]
    final = dict(zip(keys, f.many("a", [("GET", it) for it in keys]), strict=False))
    final |= {it: int(final[it]) for it in keys[:2]}
    bad, local = check(log, final), 0
    for name in NAMES:
        with urllib.request.urlopen("http://%s:%d/metrics" % f.address(name, "http")) as page:
            local += sum(float(it.split()[1]) for it in page.read().decode().splitlines() if it.startswith("viewsync_cache_answered_locally"))
    print(*(story if bad else []), *bad[:6], sep="\n" if len(story) < 2 else " ")
    counts = collections.Counter(it[1] if it[0] == "error" else it[0] for it in log)
    panics = [it for name in NAMES for it in f.log(name, "panicked")]
    kinds = dict(collections.Counter(it[0] for it in bad))
    return bad or panics or f.exits(), f"{kinds} {panics} {len(story)} faults, {dict(counts)}, {local:.0f} local since the last restarts"


main(test, SECONDS + 100)
