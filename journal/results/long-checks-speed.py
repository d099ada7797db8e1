#!/usr/bin/env python3
"""One turn of the main job and of two hot events, from the root of a built checkout. Needs 32 cores."""
import json, os, subprocess, sys, time
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
WARM_S, MEASURED_S = 4, 8


def steal_s():
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS


def stat(pid):
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()


def main_job():
    lab, report = Path("target/keeping-lab"), Path("target/report.json")
    report.unlink(missing_ok=True)
    lab.write_text(f'#!/bin/sh\n../shared/scenarios/deployed-lab "$@"; code=$?; cp "$4" {report}; exit $code\n')
    lab.chmod(0o755)
    stolen = steal_s()
    run = subprocess.run("timeout 150 ../shared/scenarios/judge deployed deployed-churn".split(), text=True,
                         env=os.environ | {"LAB": str(lab)}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if not report.exists():
        return print(run.stdout[-700:])
    r = json.loads(report.read_text())
    print(f"deployed-churn violations={str(r['violations'])[:200]} stable={r['stable_ms']} all999={r['all_sends_ms']['p999']}",
          f"com999={r['committed_ms']['p999']} stall={r['longest_stall_ms']} cores={r['cpu_cores']} views={r['views']}",
          f"sends={r['sends']} xz={r['network']['cross_zone_copies']} steal={steal_s() - stolen:.1f}")
    print("judge:", run.stdout.splitlines()[-1][:300])


def hot_event(name, shape):
    """The servers' CPU is read over the measured seconds, less half a second at each end."""
    stolen = steal_s()
    load = subprocess.Popen(
        f"taskset -c 20-31 target/release/viewsync-load steady --tls --spread --threads 12 --warm-up {WARM_S} --seconds {MEASURED_S} {shape}".split(),
        env=os.environ | {"TMPDIR": "/dev/shm"}, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    while load.poll() is None and int(stat(load.pid)[17]) < 12:
        time.sleep(0.01)
    began = time.monotonic()
    servers = subprocess.run(["pgrep", "-P", str(load.pid)], text=True, capture_output=True).stdout.split()

    def cpu_at(second):
        time.sleep(max(0, began + second - time.monotonic()))
        return sum(int(it) for pid in servers for it in stat(pid)[11:13]) / TICKS, time.monotonic()

    (first, since), (last, until) = cpu_at(WARM_S + 0.5), cpu_at(WARM_S + MEASURED_S - 0.5)
    lines, cores = load.communicate()[0].splitlines(), (last - first) / (until - since)
    each = f"{cores * 1e6 / float(lines[-1].split()[0]):.2f}" if load.returncode == 0 else "-"
    print(f"{name} rc={load.returncode} servers={len(servers)} cores={cores:.2f} us_per_request={each} steal={steal_s() - stolen:.1f} |", " | ".join(lines)[-400:])


for job, *arguments in (
    (main_job,),
    (hot_event, "hot-5x4", "--members 5 --cores 0-3/4-7/8-11/12-15/16-19 --connections 19900"),
    (hot_event, "hot-3x5", "--members 3 --cores 0-4/5-9/10-14 --connections 3072 --depth 16"),
):
    try:
        job(*arguments)
    except Exception as error:
        print(job.__name__, repr(error))
    sys.stdout.flush()
