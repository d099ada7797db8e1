#!/usr/bin/env -S PYTHONPATH=tests python3 -B
"""Floods, patient clients, loaders and near caches through one server, under kills, pauses and cuts."""
import contextlib, os, random, signal, socket, collections, itertools
from rig import *
SECS = int(os.environ.get("SECS", 40)); SEED = int(os.environ.get("SEED", 1))
def test():
    R = random.Random(SEED)
    fleet = Cache("abcd", {"seats": ("abc", 'app.prefix = "seat:"'), "s2": ("bcd", 'app.prefix = "s2:"')}, secure=False).up()
    at = os.environ.get("AT", "a")
    fleet.ask(at, "SET", "seat:hot", "ann"); fleet.ask(at, "SET", "s2:hot", "ann")
    end = now() + SECS; bad = []; stat = collections.Counter(); records = []; ids = itertools.count()
    def flood(i):
        while now() < end:
            p = ("seat:", "s2:"); key = f"{p[i%2]}n:{next(ids)}"
            hot = encode("SET", p[(i//2)%2 if i%3==0 else i%2]+"hot", "bob"*20, "NX")
            unit = hot*100 + (encode("MULTI")+encode("INCR", key)+encode("EXEC") if i%4==0 else encode("INCR", key))
            s = fleet.client(at, 40).sock; done = []
            def send():
                with contextlib.suppress(OSError):
                    while now() < end and not done: s.sendall(unit*5)
                    s.sendall(encode("QUIT"))
            t = spawn(send); out = bytearray(); how = "eof"
            try:
                while d := s.recv(1<<20): out += d
            except OSError as e: how = repr(e)
            done.append(1)
            with contextlib.suppress(OSError): s.shutdown(2)
            t.join(); s.close()
            lines = bytes(out).replace(b"$-1\r\n", b"").split(b"\r\n")[:-1]
            ints = [int(l[1:]) for l in lines if l[:1]==b":"]; doubt = sum(l.startswith(b"-INDOUBT") for l in lines)
            errs = {l.split()[0] for l in lines if l[:1]==b"-"}
            stat[("flood", how, tuple(sorted(errs)))] += 1
            if how != "eof" or not lines or not (lines[-1].startswith(b"-BUSY") or lines[-1]==b"+OK"): bad.append(("end", key, how, lines[-2:]))
            if not doubt and ints != list(range(1, len(ints)+1)): bad.append(("order", key))
            records.append((key, len(ints), doubt)); sleep(R.random()*.3)
    def patient(i, depth, kind):
        c = fleet.client(at, 30); key = f"{('seat:','s2:')[i%2]}{kind}{depth}:{i}"; n = 0
        try:
            while now() < end:
                b = now()
                if kind == "load": r = c.pipe([("INCR", key)]*depth); want = list(range(n+1, n+depth+1)); n += depth
                else: r = c.pipe([("INCR", key)] + [("GET", key)]*depth); n += 1; want = [n]+[str(n)]*depth
                if r != want: bad.append((kind, depth, [x for x,y in zip(r,want) if x!=y][:2])); return
                stat[kind, depth] += 1; stat["worst", kind, depth] = max(stat["worst", kind, depth], round(now()-b,2)); sleep(.05)
        except OSError as e: bad.append((kind, depth, repr(e)))
    def near(i):
        c = fleet.client(at, 30); c("HELLO", 3); c("CLIENT","TRACKING","ON", *(["BCAST","PREFIX",f"seat:t{i}"] if i%2 else [])); w = fleet.client(at, 30); n = 0
        while now() < end:
            v = c("GET", f"seat:t{i}"); c.drain(.02); c.pushes.clear(); c("GET", f"seat:t{i}")
            if c.pushes: continue
            n += 1; w("SET", f"seat:t{i}", n); b = now()
            try: c.sock.settimeout(6); c.receive(); c.sock.settimeout(30)
            except OSError as e: return bad.append(("near", i, repr(e)))
            stat["near"] += 1; stat["near worst"] = max(stat["near worst"], round(now()-b,2))
    ts = [spawn(patient, i, d, k) for i in range(2) for d, k in ((1,"p"),(100,"p"),(1200,"p"),(3000,"load"))] + [spawn(near, i) for i in range(2)]
    sleep(.5); ts += [spawn(flood, i) for i in range(60)]
    while now() < end - 4 and not CONTROL:
        sleep(2); v = R.choice([x for x in "abcd" if x != at]); f = R.choice(["kill","pause","term","self"])
        if f == "pause" or f == "self":
            v = at if f == "self" else v
            fleet.tell(v, signal.SIGSTOP); sleep(R.choice([.1,.5,1.5])); fleet.tell(v, signal.SIGCONT)
        else: (fleet.kill if f=="kill" else fleet.stop)(v); sleep(.5); fleet.start(v)
        stat[f] += 1; fleet.ready("abcd"); fleet.whole("seats"); fleet.whole("s2")
    for t in ts: t.join(max(0, end + 25 - now()))
    if any(t.is_alive() for t in ts): bad.append("hung")
    vals = fleet.many(at, [("GET", k) for k,_,_ in records])
    for (k, n, d), v in zip(records, vals):
        if not n <= int(v or 0) <= n + d: bad.append(("count", k, n, d, v))
    print(dict(stat), fleet.exits())
    return bool(bad), f"{len(records)} {len(bad)} {bad[:12]}"
main(test, 150)
