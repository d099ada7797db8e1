#!/usr/bin/env python3
"""Drives Member.java. Members listen on loopback, on ports from 10000 up; see bench/README.md."""
import argparse, json, os, random, signal, sys, time
from phases import Member, await_size, bounded, drain, now, run_phase, sleep_until

VERSIONS = {"default": "5.5.9.Final", "flush": "5.3.24.Final"}
ap = argparse.ArgumentParser()
ap.add_argument("stack", choices=VERSIONS)
ap.add_argument("n", type=int)
ap.add_argument("phases", nargs="*", help="KIND:RATE:SECONDS ...")
ap.add_argument("--set", default="", help="PROTOCOL:key=value,...")
ap.add_argument("--jvm", default="-Xms128m -Xmx1g -XX:+UseG1GC -XX:ActiveProcessorCount=4")
ap.add_argument("--history", help="run one crash trial and record it in this folder")
ap.add_argument("--busy", type=int, default=10000, help="messages a second from the sender that a crash trial kills")
ap.add_argument("--seed", type=int, default=1)
# Changes only what is printed, and is off since scripts read the JSON. Turn it on to read a run by eye. Nothing was
# measured, and it has no journal entry.
ap.add_argument("--brief", action="store_true", help="one short line for each phase but the warm-up, in place of JSON")
args = ap.parse_args()
work = os.environ["WORK"]
logs = f"{work}/logs/{time.strftime('%H%M%S')}-{args.stack}-{args.n}-{os.getpid()}"
started = []


def start(id):
    version = VERSIONS[args.stack]
    argv = [os.environ.get("JAVA", "java"), *args.jvm.split(), "-XX:-UsePerfData", "-Djava.net.preferIPv4Stack=true",
            "-cp", f"{work}/classes/{version}:{work}/lib/jgroups-{version}.jar", f"-Did={id}", f"-Dn={args.n}",
            f"-Dset={args.set}", f"-Dflush={str(args.stack == 'flush').lower()}"]
    if args.history:
        argv.append(f"-Dhistory={args.history}/s{id}.jsonl")
    started.append(Member(id, argv + ["Member"], f"{logs}/s{id}.log"))
    return started[-1]


def crash_trial(members):
    """One member (never the coordinator) is busy sending and is killed; the others send 400/s each for 6 s."""
    rnd = random.Random(args.seed)
    victim = rnd.choice(members[1:])
    survivors = [m for m in members if m is not victim]
    t0 = now() + 300_000_000
    for m in members:
        m.tell(f"phase 0 {t0} {t0 + 6_000_000_000} {args.busy if m is victim else 400} {victim.id}")
    sleep_until(t0 + rnd.uniform(1.2e9, 1.8e9))
    with open(f"{args.history}/faults.jsonl", "w") as faults:
        t = now() // 1000
        victim.signal(signal.SIGKILL)
        print(json.dumps({"t": t, "ev": "fault", "id": 0, "do": "kill", "servers": [f"s{victim.id}"]}), file=faults)
        sleep_until(t0 + 7e9)
        await_size(survivors, len(survivors), 15)
        drain(survivors, 0, 10)
        print(json.dumps({"t": now() // 1000, "ev": "end"}), file=faults)
    for m in survivors:
        m.tell("end")
    for m in survivors:
        m.reply()


def emit(result):
    if not args.brief:
        print(json.dumps({"run": os.path.basename(logs), "stack": args.stack, "set": args.set, "jvm": args.jvm, **result}), flush=True)
    elif not result["phase"].startswith("warm"):
        keys = "achieved p50 p99 p999 any_gap new_view_ms cores rss_peak undelivered".split()
        print(f"jgroups {args.stack} n={args.n}", result["phase"], *(f"{k}={result[k]}" for k in keys if k in result), flush=True)


os.makedirs(logs)
if args.history:
    os.makedirs(args.history)
bounded(90)
try:
    members = [start(i) for i in range(args.n)]
    joiner = start(args.n) if any(p.startswith("join") for p in args.phases) else None
    for m in started:
        m.reply()
    for m in members:
        m.tell("connect")
        m.reply()
    await_size(members, args.n, 20)
    if args.history:
        crash_trial(members)
    for number, spec in enumerate(args.phases):
        emit(run_phase(number, spec, members, joiner))
except Exception as e:
    sys.exit(f"jgroups {args.stack}: {e!r}; the members' logs are in {logs}")
finally:
    for m in started:
        m.signal(signal.SIGKILL)
    for m in started:
        m.proc.wait()
