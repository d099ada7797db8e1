#!/usr/bin/env python3
"""SECONDS FIRST_SEED [BATCH...]: batches of the outside check on eight cores each, and simulator seeds on the rest of 32."""
import itertools, json, re, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

seconds, first_seed, *batches = map(int, sys.argv[1:])
MODES, CHUNK, APART = ["", "--lossy", "--durable", "--cache", "--moves", "--workers"], 25, 10_000_000
began, turns = time.monotonic(), itertools.count()
runs, failed_seeds, failed_judges = dict.fromkeys(MODES, 0), [], []


def shell(command):
    return subprocess.run(command, shell=True, text=True, errors="replace", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def check(place, batch):
    out = Path(f"target/check/batch-{batch}")
    run = shell(f"timeout -k 5 {seconds + 190} taskset -c {8 * place}-{8 * place + 7} check/run full --part {batch}/10 --seconds {seconds} --out {out}")
    line = f"batch {batch} rc={run.returncode} t={time.monotonic() - began:.0f} " + " ".join(re.findall(r"^seed \d+|(?<=fleets )for \d+ s|with\w* the audit", run.stdout, re.M))
    if not (out / "verdicts.json").exists():
        return f"{line} NO VERDICT: {run.stdout[-350:]}"
    verdicts = json.loads((out / "verdicts.json").read_text())
    for judge, each in verdicts.items():
        failed_judges.extend((f"{where} {judge} {it['broken']}/{it['checked']}", " ; ".join(it["evidence"])) for where, it in each.items() if it["broken"])
    faults = ",".join(f"{where}:{it['figures'].get('faults')}" for where, it in verdicts["probes"].items())
    cases = [sum(it["checked"] for it in verdicts.get(judge, {}).values()) for judge in ("stable-means-saved", "no-seat-sold-twice", "no-creep")]
    return f"{line} faults {faults} stable/seats/creep {cases} {run.stdout.splitlines()[-1].split('. The record')[0][:100]}"


def simulate(core):
    while time.monotonic() - began < seconds:
        chunk, nth = divmod(next(turns), len(MODES))
        mode, seed = MODES[nth], first_seed + nth * APART + chunk * CHUNK
        run = shell(f"timeout 90 taskset -c {core} target/release/viewsync-sim --from {seed} --seeds {CHUNK} --max-failures {CHUNK} {mode}")
        if re.search(rf"^{CHUNK} seeds, ", run.stdout, re.M):
            runs[mode] += CHUNK
        else:
            failed_seeds.append((f"{mode} {seed}+{CHUNK}", f"unfinished, rc={run.returncode}"))
        failed_seeds.extend((f"{mode} {it}", why) for it, why in re.findall(r"^FAILED seed (\d+) (.*)", run.stdout, re.M))


with ThreadPoolExecutor(32) as pool:
    jobs = [pool.submit(check, *it) for it in enumerate(batches)] + [pool.submit(simulate, it) for it in range(8 * len(batches), 32)]
lines = [it.result() for it in jobs if it.result()]
if len(batches) < 4:
    lines.append(f"seeds from {first_seed}: " + ", ".join(f"{mode or 'plain'} {count}" for mode, count in runs.items()))
failures = sorted(failed_seeds) + failed_judges
lines.append(f"{len(failed_seeds)} seeds and {len(failed_judges)} judges failed")
room = (1950 - sum(len(it) + 1 for it in lines) - sum(len(it) + 3 for it, _ in failures)) // max(1, len(failures))
print(*lines, *(f"{what}: {why[:max(0, room)]}" for what, why in failures), sep="\n")
