#!/usr/bin/env bash
# examples/seats.rs sells no seat twice, and stops once its group may have lost sales.
# Its ports are fixed, so it runs in a network namespace of its own.
# needs: iproute2 python3 util-linux
set -euo pipefail
[ $# = 1 ] || cargo build -q --locked --workspace --example seats
exec unshare -rnpf --kill-child python3 -B - "${1:-target/debug/examples/seats}" <<'PYTHON'
import re, signal, subprocess, sys, tempfile, time

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
members, outputs = {}, {}


def start(name):
    outputs[name] = tempfile.NamedTemporaryFile("w")
    members[name] = subprocess.Popen([sys.argv[1], name], stdout=outputs[name], stderr=subprocess.STDOUT)


def said(name):
    with open(outputs[name].name) as output:
        return output.read()


def sales(name):
    return re.findall(r'Ok\(b"(\d+) (\w)"\)', said(name))


def until(what, is_true):
    deadline = time.monotonic() + 60
    while not is_true():
        assert time.monotonic() < deadline, f"never true: {what}\n{said('a')}"
        time.sleep(0.05)


def has_stopped():
    return "sales may be lost" in said("a") and members["a"].poll() == 1


for name in "abc":
    start(name)
until("each sells", lambda: all(len(sales(name)) >= 3 for name in "abc"))
answers = {sale for name in "abc" for sale in sales(name)}
assert len(answers) == len(dict(answers)), f"a seat was sold twice: {sorted(answers)}"

# If one of the two had just been evicted, the survivor is half of its view and nothing is lost. So it may take a second go.
for _ in range(3):
    for action in [signal.SIGSTOP, signal.SIGKILL]:
        for name in "bc":
            members[name].send_signal(action)
    for name in "bc":
        members[name].wait()
        start(name)
    until("it stops, or the others sell again", lambda: has_stopped() or all(sales(name) for name in "bc"))
    if has_stopped():
        sys.exit(print("ok"))
sys.exit("it goes on selling after two of three have lost their state")
PYTHON
